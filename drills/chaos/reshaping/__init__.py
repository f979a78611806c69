"""What `--reshape` adds: the cluster changes shape all through the run, while the usual faults strike.

`changes` moves, splits, shards, indexes, renames and drops collections without a pause. `faults` adds and drains
groups, replaces members and restarts processes in turn, and `course` deals those among the usual faults. `clients` adds
the operations that the promises about all this need.
"""
