# A forgotten removal kept any collection from being made

*2027-01-09 · catalog · fixed*

**Found by** an independent check of the fixes to forgotten groups, 2027-01-09, as a lead.

**How it showed.** A vouched catalog had forgotten a drop in g1, and then g1's removal. An insert into any new collection failed with 251, until the dropped name was dropped again.

**Cause.** Such a group stays listed while an entry gives it a range that nobody can account for. The first collection after a vouching asks every listed group for its last id, and a router that had seen g1 removed refused that request.

**Fix.** What stands in for a removed group says that it holds no collection. It costs nothing.

**Test.** `a_forgotten_removal_keeps_no_other_collection_from_being_made` (router), and the script of this name.
