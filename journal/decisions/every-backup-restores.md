# Every state can be backed up, and every backup restores

*2027-01-04 · backups · current*

An independent check found that one `$out` a second made every backup fail, and four states that passed `restore --check`
and then failed to restore. They had three causes.

## A backup read by name, through today's catalog

It followed the routes that clients use, and those refuse a time from before a drop, a rename or a new shard key. A drop
also deleted the documents at once. So the backup started again, three times, and gave up.

| Option | Why not |
|---|---|
| Start again more often | A backup that takes an hour never finds a quiet one. |
| Make drops and renames wait for the backup | A nightly job would stall applications for hours. |
| Copy a changed collection at a later time | A transaction that wrote to it and to another would be in the backup by half. |
| **Treat a drop as one more old version** | Chosen, and the only one built. |

Groups keep a dropped collection's documents until their horizon passes the drop, as MongoDB's two-phase drop does. The
catalog is an ordinary group, so it is read at the backup's time too, and documents are asked for by collection id. The
price is that a drop frees its disk five minutes late. A full disk frees it at once, and only that restarts a backup.

Three things were less obvious.

- **Who hides orphans?** The first plan had each group keep the dropped definition and filter as usual. But a recipient hears
  of a move by a message that nobody waits for, so a drop can freeze a stale definition. Now the group gives all that it has
  and the router filters, by the catalog of that time.
- **The catalog lags a handover**, since the donor decides. `holdSnapshot` reads each donor at the time that it has picked, and
  picks again if one is ahead of the catalog.
- **A slow clock could date a write before the definition that allowed it**: a duplicate key before its unique index was
  dropped. Every `Install` now carries the router's clock. This one was found by reading, and no test has shown it.

The simulator then failed a seed: a collection dropped in the middle of a move now had a document on two groups' disks after
all moves had ended. That check now waits for the horizon to pass such a drop, and then demands as much as before.

A transaction that was prepared before a drop now also writes its versions into the dropped collection. Otherwise a backup
could hold the rest of it and not that part.

## Each kind of write checked its own result

Each update operator checked the depth of the values that it stored, so one that stored none checked nothing. The router
checked shard keys, by a route that could predate the key. Now a group checks the result of every statement in one place
(`document/src/stored.rs`), with the tests that an insert must pass.

`shardCollection` looked for arrays and then set the key. Any write could come between, not only a transaction's. It now
announces the key first: the group aborts open writers and refuses arrays from then on, and the search covers prepared
writes. If the router dies between the steps, arrays stay refused in that field until `shardCollection` is run again.

## A restore replayed commands whose outcome depends on their order

It made indexes and then sharded, which wants an index of its own. It now shards, drops that index, and makes exactly those
that were there. We could have forbidden dropping the key's index, as MongoDB does, but backups already taken would still
fail. Views are restored with no check of their nesting, because two definitions at the same moment can make a cycle that
neither could see.

`restore --check` now runs the catalog's and the groups' own checks. It keeps 16 million digests of unique keys at a time, and
reads a larger collection more than once.

## The rest of the class

`test_random_commands_leave_a_state_that_restores_and_drains` has three clients run commands of every kind over a few names.
It backs up meanwhile, restores into one, two or four groups, compares every byte, and drains a group.

On its first seeds it found two things. `collMod` listed options in another order than `create`, and so than a restore. And a
`deleteMany` ran for minutes: a scan of a multikey index listed all 70,000 keys of a document at each of its 70,000 entries.
A scan now remembers the costly documents that it has done with (`shard/src/passed.rs`). Seeds 3 to 26 then passed.
The clients race, so a seed does not replay exactly.

Reading the code with the rule in mind found these, and each has a test:

- An index build applied the limit on a document's entries to one index, and a write applies it to all. Two indexes on one
  long array made a document that could be neither moved nor restored.
- The backup parsed options into maps, so a validator, a view or a partial filter that repeated a field lost a condition.
- Sharding could add a 65th index, which a restore could not.
- A router refused arrays by the shard key of a collection that another router had dropped. A test tripped over this one.
