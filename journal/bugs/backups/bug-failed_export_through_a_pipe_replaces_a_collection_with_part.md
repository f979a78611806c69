# A failed export looked whole, and replaced a collection with a part

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

An export lost its router, and still ended its gzip stream properly. The `import --drop` behind the pipe left 101 of 6,000 documents.

**Cause.** Dropping the encoder wrote the trailer, and plain output ended between two records.

**Fix.** `exchange/output.rs` holds back the end of each record until the next begins, and writes in pieces that a pipe takes whole. So the output
never ends between records, even after SIGKILL, which a last word on failure would not have covered. It costs a system call for each 4 KiB of standard
output.

**Siblings.**

- A JSON export that had left out a document looked whole. It ends with a line that says so, and is not JSON.
- A directory could lack a collection's metadata, or keep an earlier export's files. Each collection has a file `NAME.unfinished` until it is done, and `--drop` refuses those.
- Exporting into an old directory kept the files of dropped collections, which an import brought back. They are renamed `.NAME.dropped`. They are not deleted, since they may be the last copy. Another database's directory gets only a warning, since it may be from another cluster.

**Tests.** The four `test_an_export_…` in `tests/test_import_replacing.py`.
