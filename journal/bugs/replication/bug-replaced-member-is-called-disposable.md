# A replaced member's disk was called disposable, though it held writes that were given up

*2027-01-05 · replication · fixed*

**How it showed.** It was a suspicion, and has no script. A test staged it: the only member with an acknowledged write is down, someone vouches for an old disk, and that
member is replaced. `cluster replace` said that its directory "may be deleted". So does the node itself, should it come back, and so does `remove-group`.

**Cause.** A member learns that its writes were given up, and sets them aside, when it rejoins. This one never does. Only the operator's guide said so.

**Fix.** All three say to read the disk first with `waybill given-up --all`, if anyone has vouched for that group. Waybill itself never deleted it.

**Test.** `test_whoever_replaces_the_holder_of_a_given_up_write_is_told_to_read_its_disk_first`, in `tests/test_bad_disks.py`. It also finds the write there.

**Cost.** One more line, even where nobody has vouched. There is still no alert, since the disk may be on a machine that is gone.

## Independent check

The three messages were read, with all that `given-up --all` does, and the test passes. `cluster replace` still prints only the name on its standard output. The advice had one gap. A member
that had set writes aside, rejoined, and was then replaced, has them only in `store/given-up`. `--all` neither printed nor mentioned those, and the alert had gone with the member. Its last lines now name each such history.
`test_writes_given_up_by_vouching_can_be_read_as_documents` asserts that, and failed without it. `remove-group` after a vouching was not staged.

A second check read that addition, and found nothing wrong. The names go to standard error, so the documents stay valid JSON. Each is a path that `given-up` accepts, and a half-written history is not among them.
If the member's own store or log is damaged, `--all` fails with that error before it names any. `given-up` without `--all` needs neither, and still reads them.
