# Importing a renamed file replaced the live collection

*2027-01-05 · backups · fixed*

**How it showed.** `import --drop --from invoices_monday.bson` dropped `invoices`, and exited 0. With two files for one
collection, `--drop` dropped it once for each, and kept only the last file's documents.

**Cause.** The name in the metadata was always preferred to the file's. Each file was a job of its own, and nothing was
planned.

**Fix.** The metadata names the collection only if the file's name was cut short. An import now plans first
(`backup/src/exchange/sources.rs`), and prints where each file goes. It changes nothing if two files are for one collection
or, with `--drop`, if a file has no readable record or the server would refuse a collection's options. At the end it checks
that each collection is still the one that it loaded, with its documents and indexes.

**Test.** `test_a_renamed_file_goes_to_the_collection_of_its_new_name`, `test_an_import_that_cannot_succeed_drops_nothing`
and `test_an_import_fails_if_its_collection_is_dropped_under_it` in `tests/test_tools_lose_nothing.py`.

**Cost.** A new collection is counted once. Options are tried on an empty collection, `tmp.import.<ObjectId>`, which an
import that is killed at that moment leaves behind. Not measured.

**An independent check** renamed the file of documents and not its metadata. `import --drop` of the directory took the metadata
for an empty collection, emptied the live one, and exited 0. It now changes nothing: a case of
`test_an_import_that_cannot_succeed_drops_nothing`.
