# Vouching, archives in S3, and the runbooks

*2027-01-09 · operations · record*

An independent check ran the operator's tools of release 0.3.0 on real processes, for about 45 minutes on a crowded machine. Its labels are model-labelled.
Each script showed its bug in at least three runs, and in neither of two controls. Causes come from reading the code.

## Finds

Vouching may give up the latest writes. But if those include a change of definition or a move, nothing brings the group and the catalog
back into agreement. That harms later writes, and data in groups that lost nothing. The first six come from this.

| Script | Kind | What happens |
|---|---|---|
| `write_after_vouching_goes_into_a_dropped_collection` | Lost data | A router with an old route acknowledges an insert that nobody sees |
| `backup_leaves_out_a_range_whose_move_the_catalog_forgot` | Lost data | 150 of 200 documents, with exit 0 |
| `vouching_doubles_a_range_that_had_moved` | Wrong answer | 150 of 100 documents; later deletions are undone |
| `vouching_leaves_a_unique_index_unenforced` | Wrong answer | It stays listed, and backups cannot be restored |
| `global_index_misses_healthy_groups_documents_after_a_vouching` | Wrong answer | 42 of 239 |
| `vouched_catalog_that_missed_an_index_fails_its_collection` | Hang | Every request gets `InternalError`, still after 100 s |
| `one_damaged_byte_discards_all_given_up_writes` | Lost data | A returning disk's log is discarded, and nothing is set aside |
| `given_up_calls_moved_documents_deleted` | Wrong answer | A move's clearing looks like deletions |
| `conflict_in_s3_leaves_an_archive_without_a_base` | Lost data | After eleven 409s the archiver reports health |
| `damaged_segment_refuses_restores_that_do_not_need_it` | Other | One bit refuses every earlier time |
| `part_of_a_restore_waits_for_ever_once_the_first_has_finished` | Hang | If it is run again |
| `cluster_never_starts_after_a_shrink_by_uri` | Hang | Also after a power cut during `shrink --dir` |
| `lost_group_with_a_replaced_member_cannot_be_formed_again` | Hang | While `--replaces` is left on |

## What held

- An encrypted archive in SeaweedFS, behind a proxy that failed, cut, lost or delayed 6% of requests, with two archivers sharing bases, kills and pauses,
  and random writes and definitions. All 95 restores, in one to five parts, matched the source's bytes, options and indexes, and had only whole transfers.
- Ten restores of about 65 MB in two to seven parts, with parts, primaries and routers killed or paused.
- 961 times checked with `restore --check`, and 47 backups, while drops, renames, sharding and unique indexes raced with writes.
- 27 rounds of vouching in which some member had every write, under load: none of 8,541 transfers was lost.
- `given-up` after a rollback, after a resync, and under load with prepared transactions. An archive makes a gap at a vouching.
- The runbooks for a lost catalog, a full disk, three to five lost disks of five, and vouching with `curl` over TLS. The roles `backup` and `restore`.
- Backups of formats 1 and 2, checked by the restore's own comparison. Pruning in S3.
- 63 of 65 random `cluster` commands, most of them interrupted. The two others were the shrink above.
- `make dist`. Both packages were unpacked, and the Debian one's program ran a cluster. Neither was installed.

## Runs that failed or could not tell

- First drafts of the dropped collection's script and of the 409's each passed once, by timing. Both were changed, and then showed every time.
- The first draft of the doubled range's script could not tell, three times: its own count failed, which was the bug.
- Four short runs in S3 made no base in 3 to 6 s, probably because the server was slow. Two of their prefixes were tried again, and worked.
- One removal timed out, since the check had stopped the balancer. One try at damaging a returning disk's store found no file to damage.

## Leads

- A vouched *recipient* loses a moved range's documents, however old, in silence (4,900 of 5,000). `--lost-group` refuses to put them back. The manual's exception covers it, but says only "the latest writes".
- A vouched catalog that forgot a `removeShard` waits for the stopped group, and so did a backup, for the 8 s that it was given.
- After a donor is vouched for in mid-move, the estimated count is wrong (6,400 for 5,000).
- `given-up` prints a dropped collection's documents under its successor's name, a capped collection's hidden field, and fields such as `$oid` ambiguously.
- An archiver exits 1 at its start if the last segment is damaged, where it could make a gap.
- A restore with `--rename` from an archive makes retries of live writes fail with `TransactionTooOld`, even of some from after the restored time.
- A restore of format 1 that only adds collections turns `aborted` into `OutcomeUnknown`. docs/old-formats.md says so, but docs/backups.md says that no status changes.
- Not tried: `old-statuses`, S3 over TLS, a store that hangs, and systemd.
