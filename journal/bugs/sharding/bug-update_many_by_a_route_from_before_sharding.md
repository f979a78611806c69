# `updateMany` and `deleteMany` skipped a document, by a route from before the sharding

*2027-01-05 · sharding · fixed*

**How it showed.** In [the randomised test](../../decisions/randomised-orders.md). A collection was sharded through one router. Another, which had not heard of that, ran an `updateMany`
while a document's shard key changed. It succeeded, and had left that document out. A `deleteMany` left it alive.
An independent check met it too, with real processes: at af8fad2, in seed 60007 of the `promises` drill with `--shard-late`, an `updateMany` wrote 9 of 10 documents.

**Cause.** Sharding a collection that has documents moves nothing, so a scan goes on by the later route without telling its caller. The group then names each match by its `_id` and
shard key, and a statement misses one whose key has changed. The write still held the unsharded route, and by that a miss needs no following.

**Fix.** It takes the later route as soon as the scan gives a shard key (`next_scanned`, in `router/src/write/many.rs`).

**Test.** `a_write_of_many_follows_a_new_shard_key_though_its_router_had_not_heard_of_the_sharding`, in `crates/router/tests/router/writes.rs`.
The script of this page's name stages it with real processes, and passes at 8905e2f.

**Cost.** None.

**Independent check.** By reading; nothing was found. A group gives a key only once the sharding is decided, and each turn of the loop takes a later route or fails, so it ends.
