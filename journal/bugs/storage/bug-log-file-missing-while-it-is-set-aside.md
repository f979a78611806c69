# A log file was missing for a moment while it was set aside

*2027-01-05 · storage · fixed*

**How it showed.** `test_a_log_file_is_set_aside_at_its_limit` failed once on a loaded machine: the file did not exist.

**Cause.** The full file was renamed away, and only then was the new one renamed into its place.

**Fix.** The full file is given its second name with a hard link, so that one rename replaces it.

**Test.** That one, which met the gap only by chance. No test makes it certain.

**Cost.** None.

**Independent check.** Only read. A crash between the link and the rename leaves two names for one file, which the next rotation
mends. Without hard links the gap remains, as the code says.
