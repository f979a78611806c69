# A move changed which twin `$first` met

*2027-01-09 · sharding · fixed*

Found by the independent check of reshaping, 2027-01-09.

`$match` by one `_id` and then `$group` gave another answer after a move.

**Cause.** The groups ran the `$group`, and such a scan cannot be run again in the twins' order.

**Fix.** A pipeline whose filter gives an `_id` leaves its stages to the router. The groups send the fields that those need, of what is nearly always one document.

**Test.** `test_no_move_changes_which_twin_comes_first` in `tests/test_collated_keys.py`.
