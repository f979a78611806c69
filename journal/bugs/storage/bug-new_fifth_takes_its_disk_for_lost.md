# A new fifth member took its sound disk for lost

*2027-01-09 · storage · fixed*

**Found by** the independent check of late syncs and lost disks, 2027-01-08, as seed 2194 of its walks. It was not staged on real processes.

**How it showed.** Member 5 went back to the gate as "older than another that has been this member", beside two disks that were lost. The group waited for an operator.

**Cause.** Traced on 69c21fed. An earlier fifth member had held disk generation 2. The group shrank, and its members lost their disks in turn. Each learnt the generations of its *peers* again, and so not that of the vacant place.
The group grew, and the new fifth was given 2 as well. An old disk of member 2 then came back, knew another disk by that number, and told the new one that it was outranked.
A sound founder that has only been away does the same.

**Fix.** Members pass on the numbers of vacant places too, so a newcomer is given a higher one. No message or row changes.

**Rejected.** Forgetting a place's number when it changes hands. Old disks and builds of format 30 would go on teaching it, and it also carries the place's last vouching.

**Cost.** None that is new: a newcomer already waited an election timeout wherever its predecessor was remembered.

**Test.** `a_new_fifth_is_not_outranked_by_one_that_most_have_had_time_to_forget`.
