# An independent check of feeds, packed ledgers, `cluster init` and the runbooks

*2027-01-10 · catalog · record*

All runs used the `quick` profile, on 22 shared cores whose load was 45 to 60.

## Finds

| Find | How bad | State |
|---|---|---|
| `import` refused a dump's own duplicate of a prepared key if the holder was a twin in the same group. `restore --lost-group` uses the same check | New with "import: name the dump's own holders of a key that it shares". The document was named and left out | Fixed by "shard: know a sharer that is a twin" |
| [An archive doubts the last writes of a removed group](../bugs/sharding/bug-archive_doubts_the_last_writes_of_a_removed_group.md) | Older. `OutcomeUnknown` in place of `committed` | Fixed |
| After a repair with `--lost-group`, a retryable write stays `committed` though its document is gone, if a group that is left took it and its range then moved to the lost one | Older. It did commit, and the manual promises `OutcomeUnknown` only for transactions | Left, and the manual now says so. A ledger does not say which keys a write had, so the only cure is to doubt every retryable write since the backup |
| The runbook for a lost catalog ended in "Authentication failed", since it left out the first user and the groups. The one for vouching gave the catalog's port, and the one for a lost group a flag that no unit may have | The manual | Mended |

## Archives and statuses

[`drills/restored_history.py`](../../drills/restored_history.py) records what four writers are told. They make transactions and retryable writes, with twins, changes of shard keys and a collation, and skip numbers so that blocks and packs close.
Three archivers share an encrypted archive, take a base every 15 s, and are killed, paused and run twice. `churn` moves ranges, shards, drops, renames and runs `$out`, while primaries and routers are killed or paused.
A snapshot is read after each step. Each is restored into a new cluster, which must have the same bytes, and statuses that agree with its documents.

| Story | Writes | Restores | Result |
|---|--:|--:|---|
| churn, add, drain, resync, backup, churn; before packs | 7,500 | 8 | Clean |
| From 0.4.0: wait, churn, roll, backup, unroll, drain, roll, finalize, backup, add, drain, wait, churn | 37,000 | 19 | Clean, with no gap |
| From 0.4.0: age, roll, finalize, wait, away, add, drain, churn, back, wait, backup | 22,000 and 58,000 aged | 13 | Found the removed group's doubt in three restores |
| The same, with that fix | 25,000 | 13 | Clean |
| wait, away, churn, lose, add, drain, back, wait, backup, churn | 7,500 | 6, and 6 refused in the gap | Found the retryable writes that stay `committed`: 71 of about 9,600 answers |
| The same, once the drill allowed that | 10,400 | 6, and 6 refused in the gap | Clean |
| prune, wait, churn, wait, resync, wait, backup, churn; restored into 0.4.0 | 9,400 | 8, and 2 refused as pruned | Clean |

In `finalize`, each group's primary was killed three times while it packed, after between 63 and 24,049 rows, and one member's disk was wiped. A backup and statuses went on meanwhile.
Two more runs ended at mistakes in the drill: a wrong address for metrics, and a wait for a primary that the launcher could not see.

The lead copies so small a segment before the others look, so they copied only 5 to 19 shares in a run, even with the lead slowed. `point-in-time --machines` has the heavier load.
Not run: S3, logins, `restore --drop` in place, vouching, and a backup of a restored cluster.

## Lookups and privileges

Two random runs of 3,500 writes gave 2,083 updates, in eleven kinds of collection, with odd `_id`s, twins, missing shard keys, a late sharding, a move, a drop and a rename. They were read once the writes had ended.
A router that looks up in batches and one that looks up singly gave the same documents. So did MongoDB 8.3 for the 713 in collections that are not sharded, but for 18 after a rename: it reads whichever collection has the old name now, and both routers give nothing.

Of seven sets of roles, only `backup` could list or read a feed. A client that had not logged in could not read one. The catalog's feed showed no user.

## `cluster init`

The commands of docs/deploying.md formed a cluster with TLS and logins on loopback addresses, with stand-ins for `ssh` and `systemctl`. In 14 runs, one to three members were killed just after they were told that their group was new,
some with their marks removed. The same was done as the list grew. All 28 formed. With two of a group's disks wiped, `init` waited, and with three it refused. Two commands at once were not tried.

## The runbooks, and changed tests

"Two disks are lost", "A group is lost" and "The catalog is lost" were followed on that cluster. Facts that the older pages had, and the new one had dropped, are back.

The import's older test went from `[1, 1, 2]` to `[1, 1, 1, 2]`. It is as strict: it still compares every bay, the key that the application took is still held once, and the third duplicate is the dump's own.
The import now looks for each duplicate's holder by itself, so a dump with 3,000 took 7.5 s where it had taken 0.6 s.

In the ledger's tests, the least that a first listing must send is now counted in packs, and a Rust test counts the commits that arrive in place of the blocks. The simulator's sessions now sometimes jump by 9,000, which changes what its seeds do, and only widens it.
