"""Quick overwrites of constant data outrun compaction. They get `disk_full` on a disk of the documented size.

This is disk_outgrows_sizing.py with a caller who does not wait for compactions.
"""
import os, runpy, sys

sys.argv[3:] = ["hurried"]
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "disk_outgrows_sizing.py"))
