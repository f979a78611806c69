# Sharding a new collection went through every live session

*2027-01-10 · sharding · fixed*

**Found** [on sixty groups](../../measurements/where-the-time-goes.md), where it took 7 to 10 s after some minutes of overload.

**Cause.** An empty collection gets its whole layout at once, and nothing moves. But it may have been written to and emptied, so its group first passes on the sessions that have used its name.
To find those, the group read every live session, 2,000 to a page. Each page with a false match was then stored by every group before the next was read.

| Option | Verdict |
|---|---|
| Longer pages, or several at once | Not built. The cost would still grow. |
| Rows that list sessions by name | Not built. A session that has been passed on has only a filter of its names, and every first write would store a row more. |
| Create the collection already sharded | Not built. It would not help a program that makes its indexes first, and change streams and standbys expect two events. |
| The group starts to watch a name when it first hears of its collection | Not built. It cannot tell that from a lost group's successor, which has been given the name's receipts beforehand. |
| **The router asks for the watch, before it stores a collection whose name has no receipts** | Chosen (`shard/src/ledger/new_names.rs`). |

The primary then keeps, in memory, the sessions that are given that name. A listing reads only those. The watch ends after a minute, at 4,096 sessions, or with an election, and the listing is then as before.
Two rules keep it sound: a watch does not begin once the group has held its collection, and it counts only if that collection exists.

| `shardCollection`, five times. Two groups on a crowded machine, development builds, one run each | Before | After |
|---|--:|--:|
| A new cluster | 14-24 ms | 15-35 ms |
| With 192,000 live sessions | 138-221 ms | 19-36 ms |

It was not run again on sixty groups. Creating a collection costs one more round trip, and each commit a multiplication for each watch, of which there are at most sixteen.

**What is left.** A rename, a name that is used again, and an older empty collection still go through every session.

**Tests.** `sharding_a_new_collection_does_not_go_through_the_other_sessions` and `writes_to_a_new_collection_do_not_apply_again_once_it_has_been_emptied_and_sharded`, in `router/receipts.rs`.
