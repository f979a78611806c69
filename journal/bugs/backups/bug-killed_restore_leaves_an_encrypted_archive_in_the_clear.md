# A killed restore left an encrypted archive in the clear

*2027-01-10 · backups · fixed*

**Found by** a review of the manual's warnings.

**How it showed.** After SIGTERM, `TMPDIR` held a whole backup that opened with no key.

**Cause.** The archive was folded into an ordinary backup in a named directory. Two other things reached the disk in the clear, though in files without names: the partitions of that fold, and
unsalted digests of unique keys.

**Fix.** All three use `Scratch`: a file that never has a name, whose blocks are sealed with AES-256-GCM under a random key. A fold can make thousands of files, so they are streams within one.
A process that reads a key file also gives up core dumps. Cleaning up on a signal or at the next run was rejected, since neither erases freed blocks.

**Test.** `test_a_restore_leaves_nothing_readable_in_tmpdir` in `tests/test_archive.py`, which reads the stopped process's open files, and [the script](../../../tests/bugs/backups/killed_restore_leaves_an_encrypted_archive_in_the_clear.py).
