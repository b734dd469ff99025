"""As restore_drill.py, but no cluster file changes: its host names lead elsewhere for the copies.

The replacement is known by its IP address, so the copies reach it, and may send clients to it.
"""

from restore_drill import drill

drill(["host1", "host2", "host3"])
