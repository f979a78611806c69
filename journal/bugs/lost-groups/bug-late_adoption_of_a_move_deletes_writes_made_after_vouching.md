# A move that the catalog adopted late deleted writes made after a vouching

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the fixes to vouching, 2027-01-09.

**How it showed.** The catalog and a donor were vouched for on disks that lacked a move, while another group was down. The donor took 20 writes to the range, and swept them all when that group returned.

**Cause.** The catalog adopts nothing until every group has answered, and `reconcile_group` did not wait for it. This came with reconciling itself.

**Fix.** A group is reconciled only after the catalog, and again if the catalog began an era meanwhile. Asking only the groups that are up would not do, since the silent one may be the recipient.

**Cost.** If both were vouched for, the group serves nothing until every group has answered and every entry has been adopted.

**Test.** `tests/bugs/late_adoption_of_a_move_deletes_writes_made_after_vouching.py`.
