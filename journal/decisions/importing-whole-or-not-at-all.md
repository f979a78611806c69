# Importing: whole, or not at all

*2027-01-08 · backups · current*

## The problem

`import --drop` dropped a collection once any one record of its file had parsed. A JSON array with a record on each line left 1 document of 1,000, and so
did half of a `.bson.gz`. Each line of an indented file was taken for a record, so an invoice's last item was stored as an invoice. Files with other
endings were passed over in silence. The four `tests/bugs/import_*` scripts of these names show them.

## When to drop

| Option | Why not |
|---|---|
| Check harder, on a sample | That was the last fix, and this bug is its sibling. |
| Read each file twice | Cannot read a pipe, and does not foresee a duplicate key, a validator, a full disk or a kill. |
| Spool to a temporary file | The same, but for the pipe. |
| **Load beside the old collection, and rename** | Chosen. It covers all of those, and the old one serves meanwhile. The cluster holds both for a while. |

One bad record keeps every collection as it was, since half a dump replaced is worse than none. A refused index does not, [unless it is unique](../bugs/backups/bug-import_drop_replaces_a_collection_without_its_unique_index.md): no document is lost by it, and a dump
with a text index could otherwise never be loaded twice.

## Where a JSON record ends

Lines can go on after a bad record and a stream of values cannot, but only a stream reads indented JSON. Choosing by the first line fails on what formatters
write, where short documents take one line and long ones many. So every file is read as a stream, with `serde_json` finding each value's end. Only after bad
syntax does it fall back to lines, and it gives up at the first that is indented or is a lone brace. Each record is parsed twice; that cost was not measured.

A wrong guess: that the parser always says "unfinished" of a value that is cut at the end of the buffer. For `-1.` it says "invalid number", which a test of 9,000 records met by chance.

## CSV

- The `csv` crate ends an open quotation at the end of the file without an error, so a cut file would have replaced a collection. A last row was appended,
  and had to come out by itself; now [each row is compared with its text](../bugs/backups/bug-stray_quote_swallows_csv_rows_silently.md). The first attempt asked the reader whether it was done, which it says only one call later.
- mongoimport turns `007` into 7. That loses postcodes in silence, so only what JSON would call a number becomes one.
- A semicolon is not guessed. A header of one column that holds one gets a message that names `--delimiter`.

159 variants of three small files were tried, as spreadsheets, Windows and people save them. Encodings, line ends and blank rows gave the clean file's result.
They found three things: an empty file erased the collection, a column could mix `7` with the text `1,200` without a word, and so could values after `, ` keep their space.
The first is now refused, and the others get a warning. A row of totals is still a document, and lines of `name,value` above the header are taken for the table.

## Archives

No crate reads mongodump's archives, so their framing is read here, and the checksum comes from `crc`. Unpacking to a directory would have reused more code, but needs as much
local disk as the data. Shard keys are documents of `config.collections`, and in the archive that was tried they came *after* the sharded collection. So a file is first read as far as
those, and a pipe's collections are sharded at the end.

Guarded by `tests/test_import_formats.py`.
