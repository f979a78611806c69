# `node --check` passed settings that no node starts with

*2027-01-09 · operations · fixed*

**Found by** the independent check of operators' commands and files, 2027-01-09.

**How it showed.** It passed a missing `secrets_dir` or `vmclock_device`, another cluster's name, and a mistyped `--data-dir`. The operator then stopped a sound member.

**Cause.** It had its own short list of conditions, apart from those of a start.

**Fix.** Both call `check::admit`, and `Disk::check` uses the tests of `Disk::claim` without changing a file. The log, which knows its group and member, cannot be opened beside
a running node. So the check compares the mark that these options name with the one that the node has open.
`cluster restart --set` had the same gap, and also stored the bad setting. It now runs the check for each running node first.

**Cost.** One short process for each node of a restart. The check cannot tell the member of a node whose files it may not see, nor whether a new port is free.

**Test.** `test_a_check_refuses_what_no_node_would_start_with`.
