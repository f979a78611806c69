# Tailable cursors escaped the limit on memory

*2027-01-09 · limits · fixed*

Found by the independent check of roles, 2027-01-09.

With `query_memory_mib=64`, 1,200 idle cursors whose filters had regular expressions held 600 MiB. They were charged for the filters' text, and not for what that compiles to.
They now count the patterns, as other cursors do. So does a change stream, for the second copy that it keeps of its first `$match`.

**Test.** `test_a_tailable_cursors_patterns_are_counted` in `tests/test_stream_memory.py`.
