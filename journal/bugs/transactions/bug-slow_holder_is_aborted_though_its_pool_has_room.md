# A slow holder is aborted though its driver's pool has room

*2027-01-10 · transactions · fixed*

**How it showed.** `test_a_queue_of_costly_writers_leaves_the_primary_time_to_lead` failed once at a load of 50. [The script](../../../tests/bugs/transactions/slow_holder_is_aborted_though_its_pool_has_room.py) shows it every time:
forty plain writes wait for a transaction of their own client, whose reads are answered all the while, and the transaction is aborted within 10 s.

**Cause.** [Pools are worked out from sessions](../../decisions/full-pools.md), and a connection that has just been opened has shared none. The holder's connection seemed to be a full pool of one,
so [the abort that ends a deadlock](../../decisions/plain-writes-keep-waiting.md) came after its 5 s. The connection that served the reads seemed to be another driver's.

**Fix.** A pool of fewer than eight connections is a *fragment*, which may belong to any other at its address. If one has been served during the standstill, the abort waits for 30 s.
For a large pool only a newly opened fragment counts, since its old connections have all shared sessions. Pools that have been seen to be full are as before.

| Option | Verdict |
|---|---|
| Never abort while anything at the address is served | Not built. One process would hide another's deadlock until the transaction expired |
| Count any served connection, for 30 s | Not built. On a machine with several processes, every first deadlock would last 30 s |
| A tag in `$clusterTime`, which a driver echoes on all its connections | Not built. It would be exact, but every reply would pay for it |
| **Count only fragments** | Chosen |

**Cost.** A real deadlock in a pool that has never been seen to be full lasts 30 s, where it lasted 5, if a small or growing pool at the same address is working.
A holder whose client sends nothing else is still aborted after 5 s. Forty waiting writes and silence look the same from a pool of 40 as from one of 100.

**Tests.** The script, and `a_holder_is_given_longer_if_a_connection_that_may_be_its_drivers_has_been_served` in `wire/src/pools`.
