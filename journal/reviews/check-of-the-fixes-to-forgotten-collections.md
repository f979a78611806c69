# An independent check of the fixes to vouching, restores, migration and the launcher

*2027-01-09 · catalog · record*

It checked `0f5bf0b5` on 2027-01-09, beside `9fbb3a5f` and release 0.3.0. It read the changes, and then ran unchanged builds as real processes.

## Finds

Each repeated, and passed with its trigger left out.

| Script | Kind | In 0.3.0 |
|---|---|---|
| `forgotten_removal_hands_a_groups_ranges_to_one_that_lacks_them` | Lost data | Yes. `cb63bb21` does not cover it |
| `archive_lacks_writes_to_a_group_that_the_catalog_forgot` | Lost data | No: the write fails |
| `commit_in_a_group_that_the_catalog_forgot_is_called_aborted` | Status | No, but in `9fbb3a5f` |
| `streams_skip_a_group_that_the_catalog_forgot` | Wrong answer | No, but in `9fbb3a5f` |
| `migration_to_mongodb_copies_nothing_under_a_heavy_index` | Hang, with no fault | No. By reading, from `488b0942` |
| `restored_view_erases_a_commit_and_calls_it_committed` | Status | Inconclusive, but in `9fbb3a5f` |
| `restart_is_refused_once_a_mark_has_been_deleted` | Minor | No. From `4cb8fd6e` |

The first four need a vouched catalog that has forgotten an `addShard`. Running `addShard` again cured new streams, but not the first find.

## What held

- **Adoption.** A catalog forgot some twenty changes at once: `$out`, renames, a restore, a database in another case, and sharded, capped and transactional creations. Each ended as the manual says.
  So did a removal between listed groups, and the writes of a router that had been paused. An aborted transaction's index did not come back.
- **Versions.** An upgrade from 0.3.0 that was not finalised stayed at version 30, through an added group and a vouched catalog. The new `restore` worked on old and mixed clusters.
- **Writes to `config`** were `committed` on both new routers. Through a router of 0.3.0 they are still called `aborted`.
- **Statuses after restores.** Six random histories had 159 full, partial and renamed restores, each history across three clusters. No transaction was `committed` without both its writes, or `aborted` with either.
- **The restore's wider fence.** For 35 s, 25 restores ran beside renames, `$out`, moves, views, `noBalance`, transfers and transactions that create collections, while four primaries were killed.
  None of about 3,200 checked rounds failed. Beside 3,000 other collections a small restore took 1.8 s, against 0.4 s.
- **Tools.** `migrate` to MongoDB carried a restore in its source, reversed unique keys, documents of 16 MiB and `prepareUnique`. `export` hid stale buckets and long names, and `import` took a prepared shard key's duplicates.
- **Operations.** `cluster replace` finished after being killed and a reboot, twice. A hung audit file held one command for 2 s; records went to standard error, and then to the file again.

## The changed tests

- **`d177283d` is stricter.** It removes an excuse, so the histories that the deleted cases allowed now fail. Every kind of refusal keeps a case, and padding is newly compared. Reports on backups still leave the padding out.
- **`4cb8fd6e` is as strict.** Two scripts ignore the exit status of `cluster start` only where they inject a read error. That status never showed a failed start before. Their verdicts are unchanged, and their other starts now prove more.

## Unexplained

With a forgotten group, one archiver that was given both routers had no base after 60 s. Its log was not kept. Another took under 8 s. It may have met a router that did not know the group.

## Leads

- A forgotten sharded collection with a range in an unlisted group reads as empty, even after that group is added again.
- A write to `config` that a vouched catalog forgot goes from `committed` to `aborted`, and not to `OutcomeUnknown`.
- Not tried: adding a different group while one is forgotten; `--lost-group` repairs (`bd164e21`, `5754c7bc`); the archive's patrol; the alerts in Prometheus; a live `drain_s`; `migrate` to a sharded MongoDB.
