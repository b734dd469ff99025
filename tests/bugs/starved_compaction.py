"""On a machine whose cores are all busy, trades that add no data are refused with `disk_full`, on a disk of the documented size.

If compaction runs at the lowest priority, it gets no time, and dead rows are never freed. This is disk_outgrows_sizing.py
beside two endless loops for each core, and with a caller who does not wait for compactions.
"""
import os, runpy, sys

sys.argv[3:] = ["starved"]
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "disk_outgrows_sizing.py"))
