# An independent check of the tools and the commands

*2027-01-08 · testing · record*

The fixes to `restore`, `import`, reserved names, the shard key's index, cursors and load-balanced mode were read by someone who had not written them.
Stories in which two features meet were then staged on real processes, with the last release and a sharded MongoDB 8.3.7 beside them.

## What broke

Each fix has a test that was seen to fail without it, in `tests/test_runbooks.py` or `tests/test_import_formats.py`.

| Story | What happened | Now |
|---|---|---|
| A lost document's twin, in a healthy group, changes its shard key after the backup | The lost one was taken to have moved, and left out. Exit 0 | If the backup has twins of an `_id`, all come back and it is named. A copy too many can be deleted |
| `--lost-group --collection` names a collection that has been renamed | "Restored 0 documents", exit 0. After a swap of two names, it filled the other collection | Identity comes first, and the name only where that finds nothing |
| A collection is renamed during the repair | All 3,000 documents went into a new collection of the old name, and were noted as done. Exit 0 | Its id is checked after each batch, before progress is noted. One batch can stray, and the error says so |
| A document is refused, and the repair is run again as it advises | Every deletion from that file's documents since the first run was undone | The cluster lists up to 200 refusals for each file, and only those are tried again |
| `import --drop` of a file with only a byte order mark, a line end or a header | The collection was emptied. Exit 0 | Any file with no documents and no metadata is refused, `[]` too |
| A bad JSON document whose array has an item on each line, not indented | Its last item was stored as a document | A line that ends in `},`, or is followed by `]`, `}` or `,`, ends the reading |
| A killed `import --drop`, and then its collection is dropped by hand | `tmp.import.…` stayed for ever | The next `--drop` removes it |

`refreshSessions` also broke promise 5: with the catalog paused it waited 30 s and failed. [Cursors' lifetimes](../decisions/cursor-lifetimes.md) is the page for that.

## What held

| Story | Result |
|---|---|
| A group is lost while eight collections' ranges move at random (3 runs), while it drains (4), and while another drains (3) | All 6,400 documents were there after each repair. Two more drains ended before the kill, and lost nothing. Nothing showed whether a kill fell inside a handover, so that race is still only reasoned |
| One group is lost twice, with moves both ways and a deletion between | Each repair put back its own ranges, and the deletion held |
| A collection is sharded after the loss, and one lost `_id` is used again | 299 restored and one kept |
| Statuses of eight transactions, on both routers, through four restores in place, a loss, its repair and a restore elsewhere; a restore killed after its rename | None that a restore erased was `committed`, and none was `aborted` |
| `import --drop` is killed between two renames | One collection is new and one old. The next run replaces both |
| `import --drop` over an open transaction | Its commit fails with 251. Indexes, validator and shard key go with the old collection, as they always did; the page now says so |
| The last release's backup of `Shop` beside `shop`, `Admin`, `local`, `system.` names, and a dropped or hidden key index | Restored exactly: whole, by `--collection`, and by the last release's own tool |
| `$out`, `$merge`, a transaction, an upsert, an index or sharding, under a reserved or wrongly cased name | All refused |
| 60 races of dropping or hiding an index against `shardCollection`, or against dropping the other index | No sharded collection was left without a visible index on its key |
| 300 load-balanced connections are cut during their commit, which is then repeated on either router | 196 committed with both writes, and 104 aborted with neither |
| `refreshSessions` behind a login | A reader may, and an unauthenticated client may not |
| 143 variants of a CSV, a JSON lines and a JSON file | No value was misread. Semicolons, titles and comments are refused or reported |

MongoDB 8.3.7 does let a unique shard key's index be dropped by name once a wider one exists, and then takes duplicates, though `config.collections` still says `unique`.
The test of an overloaded `getMore` fails when its fix is taken out.

## What stays

- **Anyone who may define collections can take a permit**, and so make a `system.` collection or drop the key's index. That is no new right: the last release allowed both, and no driver sends a permit by mistake.
- **A deletion in a lost range after the loss is undone.** It matches nothing, so nothing is written. Recording such misses would put the filter of every delete in the catalog. The command now says so, and also that documents
  which were given a key in those ranges are missing.
- **An `_id` that is inserted under another shard key during the repair** can become a twin, since the search for such documents comes first. Only a lock on the collection would close that.
- **An import of the last release's export** cannot make a database that differs only in case, nor shard by a hidden index. It names each, and exits 1.
- **Lines of `name,value` above a CSV header** are taken for the table. If the real one is wider, each of its rows is reported and `--drop` replaces nothing. With two columns nothing can tell.
- **A JSON document that is cut short, with whole items at the margin and no commas**, reads as a bad line followed by good ones.

The changelog lacked two breaks, and now has them: importing a sharded MongoDB's dump takes `enableSharding`, and the hidden index above.

## The tests that the fixes changed

| Test | Was the old one wrong? | As strict? |
|---|---|---|
| The simulator's driver allows 50 on a `getMore` | Yes: it presumed the bug | Yes. Only for a cursor that this driver opened with a limit. Like the rule for a first batch, it does not check that the time had run out; `cursors.rs` does |
| `test_an_import_fails_if_its_collection_is_dropped_under_it` | Yes: dropping the *old* collection no longer harms the load | Stricter: both ways of loading, and the old collection must be intact |
| `import_repeats_drop_and_loses_documents.py` | Yes: it waited for a `drop` that is no longer sent | The same pause and verdict, at the command that now destroys. But a late rename finds no source, so it could pass without permits. `test_late_copies_of_an_imports_commands_do_nothing` has the late `drop` of a view |
| `test_each_bad_line_is_reported_with_its_position` | Yes: it required `--drop` to replace a collection with part of a file | Stricter: the old assertion is kept for a new collection |
| `REPAIR` in the runbook's script | Its docstring says to change it with the runbook | Yes: that is the only line that differs |
| Three tests that set up a forbidden state with a permit | Their setup is now refused, as by MongoDB | Yes: no assertion changed, and the last release's real backup agrees |
| `commotion.py`, which was not changed | | **No.** Every command on `system.odd`, and dropping the key's index, had come to be refused in silence. It now uses a permit for both. It can no longer hide the key's last index |
