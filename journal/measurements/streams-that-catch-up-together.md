# A thousand streams that catch up together

*2027-01-09 · performance · record*

[The script](../../tests/bugs/limits/streams_that_catch_up_together_stop_the_group.py) leaves 1,000 filtered streams 30 MB behind, and all were still behind when it ended after 25 s. Given longer, **they all catch up.**

| Streams | The whole run, with the cluster's start and the load | Another client's slowest write |
|--:|--:|--:|
| 100 | 9 s | 0.1 s |
| 1,000 | 58 s | 0.3 s |

Each row is one run of a `quick` build, on four cores of a machine with a load average near 50.

Each stream reads the 30 MB for itself, and they take turns, so none ends much before the last. That is about 0.5 GB a second between them. By that reckoning, which was not staged, 1,000 that have fallen off
the router's tail would never return to it while their collection changed by over 0.5 MB a second. To cure that, streams that are behind would have to share their pages.
