"""Random questions for both Waybill and MongoDB. `make differential` asks them, and test_differential.py replays some."""
