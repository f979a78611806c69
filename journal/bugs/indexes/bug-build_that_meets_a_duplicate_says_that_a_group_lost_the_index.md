# A build that meets a duplicate says that a group lost the index

*2027-01-10 · indexes · fixed*

**Found by** the independent check of unique indexes, 2027-01-10.

**How it showed.** Of two commands that waited for one unique index, one got 11000, and the other error 6 with no value.

**Cause.** Both compared the keys, and the first to meet the duplicate removed the index. The other's listing followed the new route, and a group took the missing index for an outage. The duplicate was stored nowhere.

**Fix.** A listing follows no route that lacks its index. The write that removes the index stores the error in the entry, behind the gate `REFUSED_BUILDS`, and every waiter gives that. It stays there until the next such failure. Its value is left out if it has over 2 KiB, or the collection has key zones.

**Test.** `every_command_that_waits_for_a_build_is_told_of_its_duplicate`, and the script.
