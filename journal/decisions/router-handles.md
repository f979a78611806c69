# One handle for each of the router's folders

*2027-01-08 · routers · current*

**Problem.** `Worker`, with `Core` and `Process`, had 63 fields and 416 methods in 70 files, and 57 of those files called each
other in one cycle. Twenty-five borrowed the links directly. No signature said what a function could change, and a new piece of
state went into one of two long lists, with its background work in a third, the `Chore` enum.

**How the cut was found.** A script listed, for each file, the methods that it defined, the fields that it touched, and the other
folders' methods that it called. Most calls upward turned out to be code in the wrong folder, not real cycles:

| Code | Was in | Is in | Because |
|---|---|---|---|
| `call`, dating, going round silent groups | `runtime` | `routing` | They use the directory and the routes |
| The cluster's key, session tags, bookmarks, the count of restores | `access`, `reshape`, `replays` | `routing` | Loading groups or routes needs them |
| Resolving a view | `ddl` | `routing` | It only reads. That removed four calls upward |
| `store_entry`, renewing copies | `routing` | `ddl` | They call off moves and install definitions. That removed four more |
| Asking by a route, refreshing a snapshot, catching up | `routing`, `transaction`, `commit` | `operation` | They are methods of `Operation` |
| Carrying a range | `reshape` | `ddl/migration` | Sharding moves ranges, and a move loads entries. Only the balancer is above both |
| `$out`, a backup's listings | `write`, `read` | `ddl`, `admin` | They create, rename and list collections |

**Options.** Only the first was built; the others were rejected on paper.

1. *Newtypes over one `Rc<Core>`, each of which derefs to the one before.* A call downward is written as before, and one upward does not
   compile. `Core` has one opaque field for each folder. A clone is one count, as it was. The server, `wire` and the simulator needed no change.
2. *An `Rc` for each handle, with a field for the one before.* `Core` would not have to name every folder, but each command's clone would touch
   eight counts, and each call would spell out a path such as `self.coordinator.routing.runtime`.
3. *One trait object for all calls upward.* Each would be a boxed future. A trait that the later folder implements for the earlier handle is static, and as narrow.

`Deref` as inheritance is usually frowned on. Here it is the point: "everything before me" is what a handle may reach.

**What did not fit.**

- *One upward trait.* There are four: `CatalogAccess` (3 methods), `Repair` (10), `CloseCursor` and `WriteResults`. Three different folders
  implement them, and one trait would have needed an implementation above all three.
- *`read`, `write` and `operation` are one tier.* Each has its own private state, but an `Operation` holds the last of the three handles, and has methods in all of them.
  A write searches by reading, and a read takes locks by writing. To part them, `Scan` and `Round` must stop taking an `Operation`.
- *The sending of prepares* was first moved to `commit`, and went back to `transaction`. It reads a dozen of `Transaction`'s fields.
  `commit` has what any router can do without a session: claims, tallies, settling and status.
- *`Operation` still has 24 fields.* Only its five write options were gathered.
- *Two rules rest on a test*, not on the compiler: that no folder names a later handle, whose `of` would lift it there, and that none calls `core()`.
- *The assertions are weaker than the invariants.* Most of those are about several processes, and a check that a peer or a lost group could trip must not stop a router.
  So each checks the router's own half, as that a claim has its majority, or that a scan's time is pinned. `admin` has nothing of that kind to check.

**Method.** The change was a script that moved items by name and wrote every import afresh, so it could be run again on top of the
pairing of requests with replies, which touched the same lines. That took one correction. Two small commits that came later
cost six conflicts, by hand.

**Result.** The simulator's `trace_hash` is the same before and after for 480 seeds, 24 from each of 20 families. Speed was not measured.
No allocation or dynamic call was added to a transaction's path.
