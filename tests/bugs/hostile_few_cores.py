"""With less than a core for each node, the attacks of tests/hostile slow checkout far past its limit.

This is hostile_together.py on six cores, for twelve nodes and their callers.
"""
import os

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:6])

import hostile_together
