"""Staged failures on real processes. Each drill is a module or package, run as `python -m drills.NAME`."""
