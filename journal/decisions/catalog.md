# The catalog is ordinary documents

*2027-01-04 · routers · current*

**Problem.** Groups, collections and ranges must be replicated, and must survive all that data does. Routers keep no
state, so one that dies in the middle of `drop` or `shardCollection` must leave nothing that needs it back.

**Options.** A state machine of its own on the replica layer would need its own storage, snapshots and messages, and
its own fault tests. We did not build one. The catalog is a group like any other, with four collections whose ids are
fixed, and routers read and write them by the paths that clients' requests take.

A collection is one document, changed by compare-and-set on its `revision`. All its ranges are in it, so a change is
atomic, and a router loads a route with one read. The price is a limit of 16 MiB of ranges, and rewriting all of them
for each split. At 64 MiB a range and about 60 bytes for each, that is some 8 TB of one ranged collection; larger ranges take it further.

## Changes that take several steps

No group ever holds a version that the entry does not either have or intend. A router that is told "stale" therefore
finds either the new version or the intent, and finishes the change itself. There is no lock and no coordinator.

| Change | Steps |
|---|---|
| `drop` | mark the entry; install "dropped" in every group; mark it done |
| `shardCollection`, while empty | record the new layout; let the donor choose, once, between it and the old; store its choice |
| `createIndexes` | add it as building; install; await every group; mark the whole build built, or remove it |
| `collMod`, `dropIndexes` | store the new rules as untold; install; mark them told |
| `renameCollection` | take a ticket; mark the source leaving; replace the target; install; mark the ticket; end both entries |
| `dropDatabase` | store a record; begin a round in it; mark each entry; finish each drop; repeat until it is empty; delete the record |

Tests kill the router after each round trip of these, and check the result from other routers with stale caches.

- **A dropped collection's entry stays.** Removing it was the first plan. But a snapshot from before the drop would then
  find nothing, or the empty collection made since, and call that an answer. The entry keeps the time of the drop, and
  such a read fails. Nothing removes these entries yet.
- **A pending move does not stop other routers.** They use the old layout until the donor objects, so a donor's
  election holds up only its own keys.
- **"No such collection" is never cached**, so each request for a missing collection costs a catalog read.
- **A group is listed only after its primary has answered.** Status queries need every listed group for ever after, so
  a mistyped address would otherwise leave them pending.

Ranges that hold data are the subject of [a page of their own](moving-ranges.md).
