# A large transaction deposed its primary

*2027-01-09 · limits · fixed*

**Found by** the independent check of overload, 2027-01-09.

**How it showed.** The commit of 62 MB, within every limit, caused an election and failed. [The script](../../../tests/bugs/limits/large_transaction_deposes_its_primary.py) shows it.
So did pymongo's `test_transaction_starts_with_batched_write`, on a busy machine.

| Cause | Fix |
|---|---|
| The entry was copied for each backup, and decoded there, under the lock on the links. The watchdog could not say `Busy`, so backups gave up after 0.37 s | Large messages are encoded and decoded outside the lock. An entry is sent from where it lies, 4 MiB to a link at a time |
| A turn outlasted the election timeout; a backup's could make its primary step down | [The watchdog repeats heartbeats and their replies](../../decisions/long-turns.md) |
| `Busy` could come too late if routers were complaining already | It is timed from the last heartbeat, and backups heed it themselves |
| The watchdog wrote to its log, which may wait for the disk (read, not seen) | Another thread does |
| A large entry's sync, or its write to the store, counted as a slow or hung disk (seen only in simulation) | It is allowed 50 ms a MiB, up to 3 s |
| After a turn of 2 s, routers could count as silent and lose their transactions (read, not seen) | The node's own turn does not count |

**Tests.** `test_a_primary_that_is_getting_on_with_long_work_keeps_the_lead_and_its_transactions`, `a_disk_gets_longer_for_a_large_entry_but_not_for_ever`,
`a_large_field_is_sent_from_where_it_lies` and `a_thread_is_spoken_for_only_while_it_gets_on`.

**Cost.** Each message that a node sends is measured first. No format changes.
