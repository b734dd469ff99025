"""Overwrites that outrun compaction are not slowed evenly, but paused until it ends. One with a short timeout gets `overloaded`.

This is outrun_compaction.py with a timeout of one second.
"""
import os, runpy, sys

sys.argv[3:] = ["impatient"]
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "disk_outgrows_sizing.py"))
