# A snapshot's second read changed when a view took the name, or lost it

*2027-01-05 · catalog · fixed*

**How it showed.** A transaction read a name twice, and silently got other documents, because a view had been made, changed or dropped between.

**Cause.** A view was always read as it was now defined. The check of a name's history came after the test for a view, and a view left
no history.

**Fix.** A snapshot reads its views' definitions from the catalog at its own time. It is refused if the name was a view then and is not
now, or the reverse. A dropped view leaves a mark, so that a collection which takes its name is placed after every read of the
view. A session's first read checks its views again once it has found its time.

**Test.** `a_first_read_and_its_repeat_agree_on_what_a_name_means` and `so_do_reads_on_either_side_of_a_change_that_was_paused`,
in `crates/router/tests/router/snapshots.rs`. Both fail without the fix.

**Cost.** One more read of the catalog for a view in a transaction or a snapshot. Format: the entry of a dropped view has the option
`wasView`. Speed was not measured.

**An independent check** ran 647 random cases on real processes, through two routers. Between two reads of a name, by `find` or `$lookup`, in a snapshot and in a
transaction, it made, changed and dropped views, nested ones too, and used inserts, renames, `$out`, sharding and `dropDatabase`. Every second read was the same, or
was refused. No process was paused or killed.
