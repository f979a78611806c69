# `updateMany` and `deleteMany` skipped a document, by a route from before the sharding

**How it showed.** In [the randomised test](randomised-orders.md). A collection was sharded through one router. Another, which had not heard of that, ran an `updateMany`
while a document's shard key changed. It succeeded, and had left that document out. A `deleteMany` left it alive.

**Cause.** Sharding a collection that has documents moves nothing, so a scan goes on by the later route without telling its caller. The group then names each match by its `_id` and
shard key, and a statement misses one whose key has changed. The write still held the unsharded route, and by that a miss needs no following.

**Fix.** It takes the later route as soon as the scan gives a shard key (`next_scanned`, in `router/src/write/many.rs`).

**Test.** `a_write_of_many_follows_a_new_shard_key_though_its_router_had_not_heard_of_the_sharding`, in `crates/router/tests/router/writes.rs`.

**Cost.** None.
