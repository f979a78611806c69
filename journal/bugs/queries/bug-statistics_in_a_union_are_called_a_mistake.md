# Statistics in a union were called a mistake

*2027-01-09 · queries · fixed*

Found by the independent check of clients, 2027-01-09. `$collStats` and `$indexStats` there failed with 40602, though MongoDB answers.

**Cause.** They are served only at the start of a command's own pipeline. **Fix.** At the start of another they are refused as missing, with 238, and the manual lists that.

**Test.** `test_statistics_in_a_union_are_refused_as_missing`.
