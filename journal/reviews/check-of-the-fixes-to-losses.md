# An independent check of recent fixes to losses, restores, collations, zones and labels

*2027-01-09 · lost-groups · record*

It checked 9a8fce5c on 2027-01-09, by reading the changes since b0171531, and with real processes. The changes to the replica were left out.

## Finds

Each showed at least twice, and its control passed.

| Script | What happens | In 0.3.0 |
|---|---|---|
| `upgrade_stops_writes_under_a_long_collated_list` | Under `es`, a validator, partial index or view with 4,000 UUIDs no longer parses. Writes fail, and the older backup is refused whole | No |
| `backup_forgets_a_loss_once_its_collection_is_replaced` | Half of a transaction is restored as `committed`. e60f73c3 is right, and 014d3898 reopened it | Yes |
| `copys_restore_calls_a_removed_groups_lost_transaction_committed` | `listShards` shows no loss once the successor is removed, so a partial restore vouches for lost commits | Yes |
| `repair_overlooks_a_second_lost_group_that_was_removed` | For the same reason, `--lost-group` confirms half of a transaction. It showed in three runs of three | In one run of three, unexplained |
| `backup_that_overlaps_a_repair_calls_half_committed` | A backup lists inherited outcomes at the present, and not at its own time | Yes |
| `list_of_four_thousand_ids_fails_in_a_spanish_collection` | `$in` fails at 3,000 UUIDs, where 0.3.0 takes 15,000 | No |

Under `es`, these also work on 0.3.0 and now get error 146, and have no script: `$push` with `$sort`, `$sortArray`, and `$in` with 200 values, on a document with 20,000 short codes (260 KB of text).

## What held

- **Retries and statuses across two or three losses.** Six runs, with about 22,000 IDs, resent writes and transactions and asked statuses through both routers. One router was paused or restarted during each acceptance, and the catalog was paused just after.
  Two runs mixed in 0.3.0. No write applied twice or ran again, and no status was false. In two runs the planned restart did not happen, by a mistake in the script.
- **Stale routes at a successor.** Twelve kinds of change to a collection, before the loss and after the routes were confirmed, misled no router.
- **An archive across a loss** called all twelve halved transactions unknown. A late write after a partial restore was refused on either router.
- **A group vouched for twice** spoke for a view's later token, and not for one whose drop it had forgotten. Open streams ended with an error, whose code was not checked, and new ones had every event.
- **Zones.** After a removal, a zoned collection's history stayed in its zone through seven ways of dropping or replacing it. If its range was taken out of the zone before the drop, it went to the catalog.
- **Labels.** Eight stops of routers under 9,623 acknowledged PyMongo operations lost and repeated none. PyMongo's client-level `bulk_write` did not repeat any of 17 that were refused unrun.
- **Changes to existing tests.** None that was read is weaker. Two expected failures became plain tests, and 07921fda makes one able to fail. This rests on a list of the lines removed from test folders; one removed line, a `with_transaction` call, was not traced.

Two earlier forms of the repair's script were inconclusive: with both groups lost before the removal, `--lost-group` exits 1. In the run whose output was read, it said that not all deletions were on record.

## Leads

- Why those deletions were not on record.
- A backup that overlaps any other restore probably inherits its outcomes too.
- `Losses::check_none_since` also misses a lost group that has been removed.
- `replaceView` makes a `modify` event, which `collMod` cannot replay if the collation changed.
- 81f18f2c, ddcbcc70, e3e1ab1b, 44fa073d, 980c86a9, 7057ac89 and 27157bd7 were read, but given no run of their own. Nor was a stream whose cluster time goes back.
