"""Waybill and MongoDB side by side. `make bench` runs it, and docs/performance.md has the results."""
