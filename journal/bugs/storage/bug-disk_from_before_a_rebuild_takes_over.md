# One disk from before a rebuild took its group over

*2027-01-05 · storage · fixed*

**How it showed.** A cluster was formed again under the same names. One of its old disks was then started in the ordinary way. It had the
higher term and the longer log, so it was elected, and the two sound members copied its store over their own.

**Cause.** A group had no identity but the names that an operator chose.

**Fix.** The first member draws a random *founding* when all three stand at the gate with none (`replica/src/founding.rs`). It is
in every log, store and message, and nothing passes between two foundings. The stranger keeps its data, and says in `waiting_for` what
it is. An empty disk whose two peers disagree joins neither.

**Tests.** `a_disk_from_an_earlier_founding_is_neither_heeded_nor_overwritten`, `an_empty_disk_does_not_choose_between_two_foundings`, and a quarter of the seeds
of `no_committed_write_is_lost_whoever_takes_a_members_name`, in `replica/tests/group/identity.rs`.

**Cost.** The log's state and the members' messages changed. A group forms a heartbeat or two later. The stranger counts as a member that is
down until an operator empties it. An empty disk cannot be vouched for until it has heard from a member with data, or from both others. Speed was not measured.

**An independent check** ran the script, and added `a_group_forms_whatever_interrupts_it`, which crashes, reboots, pauses and cuts members
off while they form. Every one of 6,000 seeds formed one group without an operator.
