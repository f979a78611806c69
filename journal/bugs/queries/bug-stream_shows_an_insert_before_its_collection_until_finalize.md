# Until an upgrade was finalised, a stream showed an insert before its collection

*2027-01-09 · queries · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. No release had it.

**How it showed.** A transaction made a collection, and committed. A later insert came before `create` in a stream.

**Cause.** Before the gate opens, a creation is shown when the catalog confirms it. 0.3.0 had every other writer wait for that. This build let one pass once the collection was in use, so that it need not wait for the catalog.

**Fix.** A writer passes only a collection that its group has announced. Otherwise it waits, as in 0.3.0.

**Cost.** Until `finalize`, the first write to such a collection needs the catalog.

**What failed.** Confirming it when the write's route is chosen did not cure the script. It was not traced, since the wait that had been loosened was then found.

**Test.** The script, which needs a build of 0.3.0.
