"""Replicas that keep running while a history is given up report its checkpoints, and the log drops what their backups need.

This is lost_history_releases_log.py, without stopping partition 0.
"""
import os, runpy, sys

sys.argv[3:] = ["running"]
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "lost_history_releases_log.py"))
