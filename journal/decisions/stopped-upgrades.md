# Format 30 opens after a full stop, and format 31's gates go

*2027-01-10 · operations · current*

**Problem.** A build [runs beside one earlier format](rolling-upgrades.md). Raising the format to 32 left 24 gates that were always open, and made a node refuse a store of format 30, though it opened 29.
Every cluster that had not finalised 0.4.0 was such a store.

| Option, by reading | Verdict |
|---|---|
| Refuse format 30, and send users through 0.4.0 | What they have stored must open with this build alone |
| Roll from two formats back | It keeps every gate and shut branch for another release, and three builds must be tested together |
| Let `cluster restart` stop everything when it meets format 30 | A command that promises no outage would cause one |
| **Open it after a full stop, and take it for format 31** | Chosen. Links already refuse 0.3.0, and the store is marked as it opens |

**What format 31's `finalize` had done.** It only raised three versions, and rewrote no row. So a stopped cluster of 30, or one whose `finalize` was interrupted, is in a state that 0.4.0 reached a moment after finalising. Each gate was read for what it assumed of earlier data:

| Gate | What format 30 left | Now |
|---|---|---|
| Known groups | Groups that nobody was told of | [Doubted](../bugs/transactions/bug-forgotten_groups_commit_is_called_aborted_until_finalize.md), until `finalize` has seen the catalog whole |
| Routers register | Routers that never did | Already doubted for good, by a counter that only a new cluster gets |
| Second keys, sorted series, announced creations, pinned keys, given sessions, promotions, view holders' eras | The older form | Each index, collection or record says which form it has, and both are read |
| First positions | Capped documents with no mark | A tail needs the mark only on what is inserted after it began |
| Overfull collections | 0.3.0 made room before an insert. 0.4.0 could owe some, with no row | The next insert makes it |
| The rest | Nothing stored | |

**What went.** The gates and their shut branches, the merging of reservations and its model, the count of format 30's prices, and the tools' fallbacks for routers of 0.3.0. Whatever reads stored rows, backups or archives stays. `Claim::reservation` keeps its place, since the encoding is positional.

**Tests.** `tests/test_stored_formats.py` opens a killed cluster of each of formats 29, 30 and 31, and restores a backup and an archive of the last two.
No script was retired. Those that began with the rolling upgrade from 0.3.0 are staged in one of two ways:

- If the story is about what 0.3.0 stored, or about its router and a newer tool, it upgrades by a full stop. These are marked `upgrade`.
- If it needs two builds at once, going back, or a disk from before `finalize`, it rolls from 0.4.0. These are marked `rolling`. They guard the same promises, but their first cause, a gate of format 31, can no longer arise.
