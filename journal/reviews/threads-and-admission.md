# Threads that follow the load, admission, and drafts' shortcuts

*2027-01-08 · speed · record*

An independent check. It found no lost data and no wrong answer. Most faults came of rules that took every router to have a fixed number of like threads.

## What broke, and is fixed

| Fault | Fix |
|---|---|
| **120 small duplicate inserts deposed a primary that had workers,** four times in four. A draft did not count loading documents, here of 13 MB, so one worker ran for seconds and the node's thread stopped for it. The fix for shared processors, below, made `test_a_batch_of_duplicates_of_large_documents…` show it; that is probably [its earlier failure](check-of-the-planner-and-new-indexes.md#a-failure-that-was-not-explained) too | Every load counts, for inserts and searches |
| So did 60 deletes whose filters failed on those documents. A search that failed was charged nothing, on the node's own thread too, so a first fix in drafts alone did not help | The search counts its own rows when it fails |
| A thread got clients 300 ms after it started, with links or without. With nodes refusing more links, a healthy router's new clients got errors | Clients go only to a thread that reaches as many primaries as any other |
| One router's bad link moved a primary, against promise 5: threads voted, and the busy router had most of them | Members count routers |
| New threads' links took the descriptors that a router keeps in reserve | Threads start only while links fit in half of what clients have left |
| Threads that had not started held three quarters of the 32 MiB for connections that have not logged in, so 900 large `hello`s were too many | It is shared among those that have started |
| The wait to start did not count towards `maxTimeMS`, so 1,616 of 2,000 commands outlived their limit | It counts, except for a `getMore` |
| A primary that never rested, but shared its processor, called in no workers | Its load is a share of the time in which it is not waiting for one. Adding the wait instead would make a quiet primary on a crowded machine look busy. The gain was not timed |
| A router rests 5 ms after a long step, so a thread with six costly pipelines never looked full. In one run no client moved in 8 s | Those rests count as load. This was tried by hand, and has no test of its own |
| `finalizeUpgrade` was not told of an old router whose link a primary had lent out. Backups still told | Both sets of links count. It was found by reading, and has no test, which would take two builds |

## What held

- Clients moved between threads for 40 s with TLS, logins, chains of unacknowledged writes, exhaust cursors, load-balanced transactions and 196 `killOp`s. Five open transactions then committed through a drain.
- 4,411 random commands, most by `_id`, got the same replies with and without workers, and finds the same as by a scan. They had collations, text and geo filters, a validator, changes of shard key, and capped, time series and newly sharded collections.
- We guessed that a draft gives a random filter a second chance. It does not, since the draw depends on the document. A test now says so.

## Only read

Lending and taking back links, with elections, relays and the watchdog; the pool; staged rows, the cache and sorted applying; twins; reservations; a draft while sharding is under way. Putting a primary's admission in one type changed no limit.

## Left as it is

- A client whose commands each take over 25 ms may move at every one, even if it is alone. Several can land on the same idle thread.
- A thread that loses links which the others keep does not pass on the clients that it has.
- Threads never stop, so a node must allow four descriptors for each thread of each router.
