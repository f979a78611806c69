# Checking change streams, migration and custom roles

*2027-01-08 · testing · record*

An independent check, from ca13380e. Every bug was found by reading or by a staged story. The runs under faults found none.

## Fixed

Each story was seen to fail first.

| Where | What happened | Fix |
|---|---|---|
| The merge | **A silent gap.** A router read the catalog's changes, was cut off before it listed the groups, and a group that had joined was removed meanwhile. The list was the same, so its events were passed over | The catalog is read again after every such listing |
| `updateLookup` | **Another document.** `documentKey` left out a field of the shard key that the document lacked, and so matched its twins | The field is `null` |
| A vouched catalog | Its settings' revisions began again, so groups ignored them. `holdChanges` succeeded and held nothing | A revision is a time |
| Expired history | Its space did not come back, since range tombstones among records set off no compaction | They do |
| Full disks | Any reader turns recording on, and history then kept a full group from taking writes until it expired | What no consumer holds gives way |
| `migrate --exclude` | **Data destroyed.** Given in a later run, it dropped the target's collection. Misspelt, it let `--drop` replace it | It is left; that is refused |
| The cut-over | **It said done** though a validator, a view and a unique index had been changed in the target | They are put right |
| `migrate` stopped for good | After `collMod` of a collated collection. From MongoDB, after a view took a busy collection's name. To MongoDB, after a shard key's index was replaced, and at any sharded collection with a collation | Each is carried |

The last three stories fail only with MongoDB on that side. They were run by hand against 8.3, so `make test` does not guard them.

History may now take four bytes for each that a disk has to spare beyond its reserve and 256 MiB. The latest 32 MiB stay, and so does all that is held.
Dropping everything on a full disk was rejected without being built: a log file that filled it for a minute would have ended every stream.
A removed group's history now stops 256 MiB short of the catalog's whole reserve. It used to count from half of it, which a larger reserve would have let it enter. That change has no test.

## Runs of the `promises` drill

All had the new workload `streams`, and `move`. The machine's load was about 75 on 32 cores when they began.

| Seed | Build | Faults, and options | Seconds | Transfers, inserts | Moves | Verdict |
|---|---|---|---|---|---|---|
| 81101 | ca13380e | 11: kills, pauses, cuts, two groups removed | 131 | 7,325, 7,620 | 484 | holds |
| 81102 | ca13380e | 30: `all`, storms, a removal, a replacement; `--ranged --logins`, `build` | 515 | 16,193, 17,247 | 1,759 | holds |
| 81103 | with the streams' fixes | 8, and a removal among them; `--faketime --shard-late` | 128 | 6,426, 5,794 | 243 | holds |
| 81104 | the same | 23, with full disks and removals; `bank`, `availability` | 434 | 13,247, 12,237 | 840 | holds |
| 81105 | a92ea501 | 18, with late routers and removals; `availability` | 298 | 7,225, 6,880 | 611 | holds |

The workload has no drops, renames, images, lost groups or vouched disks. A new stream that shows nothing within 12 s counts as unknown.

## Other runs

- Six stories of `tests/test_migrate.py`, each from and to MongoDB. At first 8 of 12 failed. Seven had exited 0, and the test then counted MongoDB's `system.views` or its collation's version as a difference.
  The eighth was the sharded collation above. With those two left out of the comparison 11 passed, and the last passed on a92ea501.
- The first forms of two stories showed nothing between two Waybills: a view that takes a name, and a shard key's index.
- One group with 401 MiB of history took a write 0.15 s after its primary was killed. With its disk called full, history fell to 79 MiB, and its table files from 403 to 83 MiB within 10 s.
- Streams that stalled far behind were refused with error 146 at the 530th. The router had grown from 82 to 849 MiB, and served other reads.
- 18 built-in roles sent 7,125 commands to f7cc7526 and to ca13380e. None lost a right. As in MongoDB, a user can now see a role that they hold, and ask `listCollections` for only what they have a right on.
  Four malformed commands now get another error before `Unauthorized`.
- A custom role tried about 50 ways round its privileges, by streams, views, `explain`, nested stages, index errors, `$queryStats` and `getLog`. Only the documented one worked: `update` without `find` learns values from errors.
  A stream that was waiting when its role was dropped was killed.

Orphans that meet a drop, a prepare and an election were read for, and not staged.
