# Reserved names, and the shard key's index

*2027-01-08 · routers · current*

**The problem.** A comparison with a sharded MongoDB 8.3 showed that it refuses several things that Waybill took: anything in
`local` (so a poller of the oplog saw "no changes" for ever), `system.` collections, `Freight` beside `freight`, and dropping the
shard key's last index (after which a unique key took duplicates). But users of the last release may have all of these, and
a restore must bring them back. A restore also drops the key's index on purpose, to put the backup's own in its place.

**Where to refuse.**

| Option | Verdict |
|---|---|
| By name, in `wire`, as mongos does | It locks users out of what they have stored. |
| When a name is taken: `create_over`, a new view, a rename's target | Chosen. Every way of making a collection passes one of the three, and what exists is never looked at. |

**How a restore gets past.** A new field on each command was the first thought. But a restore and an import already mark their
changes with a permit, and nobody else does, so the permit is the exemption, and the last release's tools work unchanged. The rules
guard against mistakes, not against users, so it needs no right of its own. An import is still refused a database in the wrong
case, because there the operator types the name.

**Finding another spelling.** It is looked for only when a database gets its first collection. None of these was timed.

| Option | Cost | Verdict |
|---|---|---|
| A case-blind pattern over the catalog | one round trip, but every entry is read | Quadratic for a database per tenant. |
| A record for each lower-case name | one write | It must be backfilled for old clusters, and removed with a database's last collection. |
| Leaping through the sorted names (`next_spelling`) | one seek for each neighbour that shares a prefix with some spelling | Chosen. It stores nothing. |

It is a check and not a lock, so two spellings that begin at the same moment can both pass. A lock would need an expiry for routers
that die holding it, and the harm is only what the last release allowed to everyone.

**The index.** MongoDB 8.3, asked directly: a hidden, sparse or descending index does not stand in for the key's; a wider one does,
even if that ends the key's uniqueness; a hashed key may lose its index; `"*"` spares every index that could serve. Waybill has
always accepted a descending index for sharding, so the rule is that the best support left may not fall (`Support`). The sibling
found on the way: `"*"` spared only the *first* index that began with the key, so it dropped the unique one if a wider one was older.

Tests: `tests/test_reserved_names.py`, `test_names_that_are_now_reserved_come_back`, `test_the_shard_keys_last_index_cannot_be_dropped_or_hidden`.
