# Streams that caught up together stopped a group

*2027-01-09 · limits · fixed*

Found by the independent check of overload, 2027-01-09.

**How it showed.** A thousand streams fell 30 MB behind. When they read on, small writes waited for 20 s or failed, and the primary was often deposed.

**Cause.** Each asked the primary for its own pages, with no limit on how many did, and asked again if one took two seconds.

**Fix.** A router gives eight turns at reading, fairly among its clients (`router/changes/turns.rs`). A stream keeps its place in the queue between batches. What it has read is counted as its client's memory,
and when that is tight it keeps its turn instead. The router's pool for results in transit was rejected as the limit, since each client may overdraw it, and a thousand hosts are a thousand clients.

A lead from reading was mended with it, and has no test. A stream whose pages always took over two seconds never got any: that time now doubles, up to 16 s.

**Cost.** A stream that is behind may get empty batches while it queues. Each still reads for itself, so a thousand take long to catch up.

**Test.** `streams_that_are_behind_read_a_few_at_a_time_and_all_catch_up` in the router's `streams.rs`.
