# `$top` ranked by a path through an array unlike `$sort`

*2027-01-09 · queries · fixed*

Found by the independent check of clients, 2027-01-09. It passed over an item that lacked the field, and took two fields of one array for parallel arrays.

**Cause.** It followed MongoDB's classic engine, which the random comparison forces. A stock server runs a leading `$group` on the other.

**Fix.** A group ranks by `Sort::key`. One recorded case now has the stock server's answer. Windows are as they were.

**Test.** `test_a_group_ranks_by_a_path_through_an_array_as_a_sort_does`.
