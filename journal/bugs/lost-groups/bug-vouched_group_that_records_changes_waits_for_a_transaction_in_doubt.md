# A vouched group that recorded changes waited for a transaction in doubt

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check of change streams, 2027-01-09.

**How it showed.** g0 served nothing until g1 was back, though the collection was only in g0.

**Cause.** Reconciling awaited the group's new history, which begins only once every earlier prepare is decided.

**Fix.** It waits two seconds, and leaves the request to go on by itself.

**Cost.** Such a group's first writes are in no history. If that router dies first, recording resumes when a stream next opens.

**Test.** The script of this name, which `make test` runs.
