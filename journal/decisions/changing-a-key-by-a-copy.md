# A shard key is changed by a copy, with writes refused for the switch

*2027-01-10 · operations · current*

**The problem.** Refining only adds fields, and `reshardCollection` was not built. A user who chose the wrong key had no tested way out.

**Chosen.** [Four steps](../../docs/operate/changing-a-shard-key.md), with commands that exist. `$merge` copies one moment, and the indexes are built on that, so no unique one meets a stale duplicate.
A change stream names the `_id`s that have changed. Each round deletes them all from the copy, and inserts them as they were at one time, so two documents can exchange a unique value.
For the switch, a validator that nothing passes closes both collections, and one rename replaces the old.

- **It catches up twice after closing.** A transaction that was prepared before the validator can commit after the first round's time. With one round, the test loses that update.
- **It reads the stream to its end after the rename,** since no validator stops a delete. Without that, the test finds the document again. The copy stays closed until then, so no late delete can hit a newer document.
- **The rounds use unordered inserts.** At first they used `$merge`, which writes in order into a collection with a spanning index: 342 and 507 ms for 500 documents, against 28 and 32 ms. That version is in 586f5007.

**Not built, and so not timed.** `$out` makes an unsharded collection, and refuses one with zones. `waybill migrate` keeps each name and key. Renaming the old collection away would stop its deletes too, but meanwhile reads would find nothing, and an insert would make a new collection.

## The drill

`scripts/drill reshard` stages a refinement and these steps, on 40,000 parcels with eight writers, beside the main job on three groups. It kills a primary during each. It does not stage `reshardCollection`.
These are all its runs. The last two had the release build of 652b414f. The others had the quick build of a1edd599, on 32 cores that other work kept at a load of 35 to 108.

Its default rate is 3,501 writes a second, which that crowded machine could not carry: the main job alone made 2,678, with a p99 of 15 s. The runs at 700 are a lighter test.

| Seed | Rate | Killed in the copy | Refining, s | Writes refused | Result |
|---|---|---|---|---|---|
| 1 | 3,501 | g1, step 2 | 28 | | Stopped in step 4. Step 3 had taken seven minutes, with `$merge` |
| 1 | 3,501 | g1, step 2 | 20 | 56 s | **Failed:** 180,105 of the main job's operations never started. Every parcel was right |
| 1 | 3,501 | g1, step 2 | 24 | Over 60 s | Stopped in step 4, at a limit of 200 s for the run |
| 1 | 700 | | | | **Failed** before any kill, on [a second jumbo with no key](../bugs/sharding/bug-group_that_is_receiving_a_range_is_called_jumbo.md). The next three runs only counted those. It is fixed, and the drill fails on one again |
| 1 | 700 | g1, step 2 | 24 | 311 ms | Passed |
| 2 | 700 | g0, step 3 | 25 | 476 ms | Passed |
| 3 | 700 | g0, step 4 | 24 | 804 ms | Passed |
| 4 | 3,501 | g2, step 4 | 15 | 19.5 s | Passed, at a load that rose to 65. The rename took 16.6 s, and a move's p99 was 37 s |
| 5 | 3,501 | The catalog, step 3 | 7 | 210 ms | Passed, at a load of 10. A move's p99 was 28 ms |

**The rename is what an overload stretches.** It took 49 of the 56 s, against 47 to 232 ms where the cluster kept up. While both names are suspended it passes the old collection's receipts on, a page of sessions at a time.
That is the likely cause, but it was not profiled. So do not switch while the cluster has a backlog.
