# A check of reconciling after a vouching, and of rivals and donors

*2027-01-09 · lost-groups · record*

This is an independent check of bd5d2a8f to c5f65c3c, de529b5a to e85177ea, and briefly b1b40e41, on real processes and
against e52a04ea. Its labels are model-labelled. Each find repeated, and its control passed.

| Script | Kind | e52a04ea |
|---|---|---|
| `late_adoption_of_a_move_deletes_writes_made_after_vouching` | Lost data | Keeps the writes |
| `vouching_for_both_ends_of_a_move_deletes_the_last_copy` | Lost data, which the manual arguably admits | A scan finds them, a query by key does not |
| `adopted_global_index_lacks_a_vouched_groups_entries` | Wrong answer | Gives an error |
| `vouched_group_serves_nothing_while_another_group_is_down` | Hang | Serves |
| `catalog_that_forgot_a_removed_group_is_never_reconciled` | Other | Moves succeed |
| `resync_passes_over_slow_donors_for_ever` | Hang, with a raised election timeout | Resyncs |
| `restarted_peer_lets_an_old_machine_turn_out_its_successor` | Hang | The same |

The first and third have one cause: a data group is reconciled against a catalog that has not been reconciled itself.

**What held.** Random moves, splits, indexes, validators and renames on 12 to 40 collections lost nothing when only the catalog
forgot them, even from the middle of a change, or when they were under way as groups were vouched for on current disks. After
all groups had been vouched for, 19,643 writes and 2,432 moves agreed with a model through kills, pauses and more vouchings.
A recipient that forgot a move lost that range, as documented. A rival that thawed while the primary was silent was kept out.
Three members on default settings resynced from donors that took 8 and 25 s. A slow primary of five, with one member paused,
handed over in 3.7 s, and a slow backup caused no election. A wiped member required the cluster's format again. Eight shapes of
view gave nothing away by the limit on work.

**Unsettled runs.** The first form of the global index's script missed its race and said OK; a late group now decides it.
After a forgotten `removeShard`, a backup did not end within 8 s on either build.

**Not tried.** 403732d9, resume tokens and archives were only read; bd5d2a8f and 3d939d7a were not examined. Nor were these run:
`RequireFormat` from a foreign or replaced node, `--replaces` with `@`, a forgotten `addShard`, mixed versions, and the time
that reconciling takes with thousands of collections.
