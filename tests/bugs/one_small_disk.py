"""Quick overwrites of constant data stop a replica whose disk has the documented size, if its siblings have room.

This is disk_outgrows_sizing.py with two roomy disks, so that nothing is refused, and a caller who does not wait for compactions.
"""
import os, runpy, sys

sys.argv[3:] = ["alone"]
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "disk_outgrows_sizing.py"))
