"""Overwrites of nearly 8 MiB each stop a replica whose disk has the documented size, if its siblings have room.

This is one_small_disk.py with 1,000 items in each trade.
"""
import os, runpy, sys

sys.argv[3:] = ["alone", "large"]
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "disk_outgrows_sizing.py"))
