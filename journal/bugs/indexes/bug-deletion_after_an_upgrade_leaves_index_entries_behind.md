# A deletion after the upgrade left index entries behind

*2027-01-09 · indexes · fixed*

**Found by** the independent check of clients, 2027-01-09.

**How it showed.** A document with 2.3 MB of Swedish text, stored by 0.3.0, kept its unique key after it was deleted.

**Cause.** An old version whose keys could not be made was taken to have no entries. That held only until the price of collating rose.

**Fix.** In an index that has been built, an old version's keys get eight budgets of work, and the write is refused if even that is too little. Only a document of an earlier release can need more than one.

**Test.** `what_an_earlier_release_indexed_can_lose_its_entries`, and the script, which needs a build of 0.3.0.
