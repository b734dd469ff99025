"""A replica of a lost history joins the new one, if the lost history had a power cut of its own after the backup.

This is lost_history_mixed.py, with that power cut.
"""
import os, runpy, sys

sys.argv[3:] = ["branched"]
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "lost_history_mixed.py"))
