# A backup of 59a52e3 did not always come back whole

*2027-01-05 · backups · fixed*

**How it showed.** An independent check had 59a52e3 back up, and restore, what later fixes refuse: JavaScript whose scope is 185 deep, in a
document, a validator, a view, a partial index and `customData`; `\p{Lu}` with `i`; an argument given twice; a decimal out of range.
The new restore refused the whole backup at the first of them. A first fix left out what was too deep, documents too, and stopped at a
validator until `--skip-validator` named it. A partial index that no longer parsed still refused everything, with no way round.

**Cause.** A restore made everything as a client would, and those fixes made the language smaller.

**Fix.** 59a52e3 read each backup back with the check that a command gets, so none holds anything over 201 levels deep, and every decoder reads
232. The danger was in values that *grew* past that, and no write can make one grow: its result must fit 180.

- A restore's insert (`allowTwins`) is held to the old rule, `Origin::Restored`: 180 levels outside scopes, 201 in all. It sends documents beside its command.
- The catalog stores a definition's field as bytes if it is too deep to be part of an entry (`catalog/src/packing.rs`).
- A validator or a view that no longer parses is restored as it is, with a warning. The validator then refuses writes, which is safer than to check none.
- An index that no longer parses, or cannot hold a document, is named and left out, and the command exits 1. It cannot come back: its
  entries would have to be computed by a filter that has no meaning now, or past the limits on work. It holds no data of its own.
  So is a shard key that some document cannot have, and the collection comes back unsharded.

**Test.** In `tests/test_tools_lose_nothing.py`: `test_what_is_too_deep_in_the_first_releases_backup_is_restored`,
`test_the_deepest_documents_of_the_first_release_are_restored_and_can_be_moved_and_backed_up`,
`test_an_index_of_the_first_release_that_no_longer_works_costs_no_document` and `test_what_only_the_first_release_accepted_stops_no_restore`.

**Cost.** An update of a deep document fails unless it leaves it within 180 levels. Whoever may bypass validation can store such a document, and
anyone can put such a scope in a partial filter or `customData`. The catalog's entries and users may now hold a packed field, which is a change of format.

**The exit status of 1 breaks no promise.** Every document comes back, and the restore finishes. What is left out is refused as it would be from a client, by name, for a missing feature or past a limit.
P64 lets the command exit 0 only if all was done, and an operator must not overlook a unique index that has gone. [The user's guide](../../../docs/operate/backups.md) says so.

## Twins, and a shard key that no longer works

**How it showed.** A collection that lost its shard key in that way, and had two documents with one `_id`, could not be loaded. Its restore failed, so nothing came back.

**Fix.** Such a collection keeps its key, and its unique indexes. The documents that cannot have the key go, byte for byte, to `NAME.set_aside.N`, as many as their
own twins need (`backup/src/backup/misfits.rs`). Those become entries of the manifest before the rehearsal, so they are checked, resumed and published as any other.
Admitting such a key instead would let a database's owner hold up a group again. No `_id` can be a misfit: 64 KiB of the costliest decimals take 70% of a budget.

**Test.** `test_twins_of_the_first_release_come_back_though_some_document_cannot_have_the_shard_key`.

**Cost.** A restore of a backup of format 1 reads each sharded collection once more, and twice if it has a misfit.

## Independent check

Nothing was found. The deepest document, `_id`, shard key, partial filter, validator, view and `customData` that a client can send were stored. The documents went through 14 pipelines,
updates, index builds, sharding and failovers, and all of it through a backup and a restore. What would have grown or been written again failed alone, with error 15.
So `$out` cannot replace a collection that has such a validator.

A second check restored twenty documents with 1,500 to 6,250 decimals in their shard key, on both sides of the limit, with twins and without, and again with `--drop`. Each came back once, byte for byte.

A third check had 59a52e3 itself store and back up such documents, which it does once the shard key's index has been dropped. Among thirteen collections were misfits with twins and without, misfits that
were twins, a compound key, a hashed one, a name of 240 bytes, a validator that no longer parses, and a view named `NAME.set_aside.1`. All 47 documents came back byte for byte, into three groups, and again with `--drop`.
Each omission was named. But the last line counted collections that were set aside as refused shard keys, and did not say that any document was elsewhere. It now counts the two apart, which the tests above assert.

A fourth read that change. A collection that is set aside has no shard key, so no longer noting one omits nothing. Each holds at least one document and is counted once, so the command still fails whenever one is made. The first release's tests pass.
