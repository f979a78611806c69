# An old disk's word had a sound one set aside

*2027-01-09 · storage · fixed*

**Found by** the replica's walks, 2027-01-09. It was not staged on real processes.

**How it showed.** A sound member missed a change of members, and asked the others whether they knew its disk. The first to answer was an old disk on a rebooted machine, which did not.
The sound member set its data aside. One lost disk had become two, which stops a group of three. Eight walks of 6,000 failed a new check, that no sound disk is taken for lost.

**Cause.** Any peer that did not know its own disk to be lost counted as a witness. It came with the rules for outdated memberships, after 0.3.0.
A member without a vote also counted itself towards the majority, though it passes the gate without one of the three voters.

**Fix.** As at the gate: a denial counts if its sender has passed the gate, and otherwise only once every voter has spoken. A voter that is itself in doubt has spoken. A member without a vote needs one denial more.

**Cost.** An old disk stays in doubt while one peer is silent and the rest have rebooted. Those could not have passed the gate either.

**Test.** `so_does_one_that_an_old_disk_has_forgotten`.
