# `$merge` could not insert a name that ends in a dot

*2027-01-09 · queries · fixed*

Found by the independent check of clients, 2027-01-09. It stopped with error 56 at `Invoice No.`.

**Cause.** Each result is sent as an upsert with `$set`, which was parsed before anything had matched. **Fix.** If the upsert supplies its document, that error waits for a match.

**Test.** `test_merge_inserts_names_that_are_no_paths`.
