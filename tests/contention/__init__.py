"""Makes this a package, so that mypy can tell run.py from the one in tests/mixes."""
