# An old machine turned out its successor during an election

*2027-01-09 · replication · fixed*

**Found by** the independent check of members, 2027-01-09.

**How it showed.** A machine whose name had been taken came back, and waited. When the primary hung, it took the place back from a sound successor, and the group took no write until the primary returned.

**Cause.** A member called a rival stopped if it had not heard from it for an election timeout, but two backups never speak. And the old machine raised its claim as soon as nobody objected, even if nobody answered.

**Fix.** A member probes the rival, and calls it stopped only if that goes unanswered or its link has closed. A claim rises only on some peer's word. Once the rival has been called running for two election
timeouts, it takes the word of as many as the gate needs, since fewer may just be cut off from it (`replica/src/disk_generation.rs`).

We also weighed having members refuse a higher claim while the holder runs. They learn claims from each other's answers too, and must, so that would only have made it a race.

**Cost.** An empty or old disk waits up to a second longer if its last run vanished without closing its links. An old machine that has seen its successor run, and then finds only one member left, must be restarted before that one can be vouched for.

**Tests.** `an_old_machine_leaves_its_successor_alone_when_the_primary_falls_silent`, and the one after it, in `replica/tests/group/returning.rs`.
