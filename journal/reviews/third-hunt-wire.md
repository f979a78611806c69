# A third hunt: the wire, the server and the launcher

*2027-01-05 · testing · record*

## Found

- [A replacement that was refused took effect](../bugs/replication/bug-refused-replacement-takes-effect.md)
- [`cluster replace` deleted the directory of a live member](../bugs/replication/bug-replace-deletes-a-live-member.md)
- [An interrupted launcher left a process that it could not find](../bugs/transactions/bug-launcher-leaves-a-process-it-cannot-find.md)
- What remained of [an interrupted first start](../bugs/storage/bug-failed_first_start_erases_acknowledged_writes.md), and of [an interrupted `add-group`](../bugs/sharding/bug-add_group_cannot_be_repeated_after_a_crash.md)

## Dismissed

| Suspicion | Why not | How |
|---|---|---|
| A `getMore` after an error, a time limit or a kill skips or repeats documents | A cursor is closed unless its batch is returned, so the next gets error 43 | Staged |
| A scan that spills, or gives up its pages, loses some | Only a page that is taken moves the resume point, and a spill only rewinds over what it had read | Read; staged with 48 MiB of query memory |
| A driver that backs off repeats a write, or a `getMore` | That label needs a command that has sent no write, and the cursor has been closed | Read |
| `RetryableWriteError` reaches a write with no receipt | It is given only under a transaction number | Read |
| Bounded outcomes change a count, an index or an ordered stop | Only an error's text is dropped. Too many upserted `_id`s fail the whole command, with no label | Read |
| `bulkWrite` miscounts across collections and failovers | Its counts, error indexes and stored documents agreed | Staged |
| A `bulkWrite` whose cursor is refused is run again | The error has no label | Read |
| Pipelined frames run out of order, or are dropped at a close | One task takes them in turn, and unacknowledged writes outlive their connection | Read |
| A small message that passes a large one undoes a later write | It is a delayed copy, which receipts and sequence numbers already refuse | Read |
| A failed first start erases an older cluster | It erases only directories that did not exist before, and only before any router has run | Read |
| A repeated `vouch` gives up more | A node that is no longer waiting refuses it | Read |

## Under load

| Load | Faults | Result |
|---|---|---|
| 804 whole cursors of six kinds, and 851 `bulkWrite`s over two collections | 21 kills, 10 pauses of a majority, 12 moves, 143 killed and 539 timed-out `getMore`s | No wrong answer |
| 315,000 acknowledged inserts | 267 `replace`, `add-group`, `remove-group` and `restart` commands, interrupted at random and repeated, with kills and reboots in between | After the fixes above, none lost and no process left |
