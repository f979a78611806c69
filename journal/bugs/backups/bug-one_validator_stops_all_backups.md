# One deep validator stopped every backup

*2027-01-05 · backups · fixed*

**How it showed.** With a validator whose Extended JSON was just within 210 levels, every backup ended with "manifest.json is
damaged or missing".

**Cause.** A definition was written as JSON if it could be read back alone. The manifest nests it a few levels deeper, and is
read with the same limit.

**Fix.** A definition that is deeper than 64 levels of JSON is kept as its bytes, a form that manifests already had. A backup
compares the manifest that it reads back with the one that it wrote.

**Test.** `test_definitions_of_any_depth_are_backed_up` in `tests/test_tools_lose_nothing.py`.

**Cost.** Such a definition is not legible in the manifest. The format is the same.

**Independent check.** Staged. Validators, partial filters and views were tried with 20 to 90 levels of objects, arrays and code,
with each depth from 60 to 66. So were validators with values that look like Extended JSON, such as a field named `$date`. All
that the server accepted were backed up and restored byte for byte. An export cannot write those three look-alikes' metadata: it
names them and fails, and an import of what it wrote makes them without their validators.

**A second** looked for other definitions that stop a backup, and [found one](bug-many-partial-indexes-spoil-a-backup.md).
