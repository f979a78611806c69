# The status hid the full disk of a restarted node

*2027-01-09 · retries · fixed*

**Found by** the independent check of operators' commands and files, 2027-01-09.

**How it showed.** A node that could not open its store for lack of room was said to be opening it. Its `/metrics` answered 503, which ended `WaybillDiskFull`.

**Cause.** The HTTP port knew only whether the node had opened.

**Fix.** It knows a third stage, in which `/status` and `/metrics` both say that the disk is full. A node that is merely opening still serves no metrics, so that one which hangs there raises `WaybillProcessDown`.

**Cost.** None.

**Test.** The script, which `make test` keeps.
