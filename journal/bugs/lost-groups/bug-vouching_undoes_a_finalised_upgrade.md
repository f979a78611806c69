# Vouching for a disk from before `finalize` left its group at the old format

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of rolling upgrades, by reading. It was staged on 2027-01-09.

**How it showed.** One member of a group, and one of the catalog, went back to copies of their disks from before `finalize`, and were vouched for. Both were then at version 30, while routers' gates stayed open.

**Cause.** A group's version is a row like any other, and nothing raised it again.

**Fix.** Reconciling does, before routers use the group. A data group is given the cluster's version. The catalog takes the highest that any group has logged or the router has seen, and finishes that finalising. It costs a few requests.

**Test.** The script of this name.
