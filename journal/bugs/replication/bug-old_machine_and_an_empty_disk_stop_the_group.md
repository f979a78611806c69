# An old machine and one empty disk stopped a group for good

*2027-01-09 · replication · fixed*

**Found by** the independent check of members, 2027-01-09.

**How it showed.** An old machine, itself on an empty disk, waited beside its successor. The primary fell silent and came back empty. The successor had been turned out meanwhile, so the group counted two lost disks.

The cause, the fix and the tests are those of [the same fault during an election](bug-old_machine_turns_out_its_successor_during_an_election.md). The tests' even seeds give the old machine an empty disk.
