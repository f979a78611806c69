# A machine restored with its memory loses writes

*2027-01-05 · limits · partly fixed*

**How it shows.** A member's disk and memory are put back to a snapshot, while the primary is down and the third member lags. The two
elect each other, and 50 of 50 acknowledged writes are gone. The script is the test, and is expected to fail.

**The cause.** The [mark](../storage/bug-old_disk_restored_with_its_mark.md) is as old as the disk, and the kernel's record of it is too.

Hardware that can tell is [now used](../../decisions/vm-generation.md), where there is any. Elsewhere, [peers now notice the uptime that the machine has lost](../../decisions/lost-uptime.md), which the argument below overlooked.
The rest of this page is about a restore that leaves neither trace.

**No fix exists.** Take members A, B and C, with C behind, and a snapshot of B's whole machine at some moment.

1. A dies at that moment, and B is paused for a while. B and C must elect a primary and serve: that is promise 5.
2. A and B go on, and acknowledge a write while C is slow: a majority has it, so they must. Then A dies, and B is put back.

Every byte of B and C is the same in both stories, the kernel's and the clocks' included, and so is every message that they will ever
get. So they do the same in both, and either stop in the first or lose the write in the second. The only ways out are to
acknowledge nothing until all three have it, or to elect nobody until all three answer, and each ends service when any one member
fails. A counter outside the snapshot would tell the stories apart, but that is a fourth machine, or hardware that we cannot assume.

**What was tried.** If B's process was not running in the snapshot, the first story is a process that was killed and started again. That part
alone can be closed, by trusting no mark. With that change 8 of the replica's 66 tests fail, `a_marked_member_needs_only_a_majority` among them: once one
member is away, any restart of another stops the group until the first returns, though two members are well and in touch. So it would break promise 5
on an ordinary crash, and a snapshot of a running node would lose writes just as before. It was taken out again.

## A laggard that has heard refuses

The argument needs C to know nothing. Often it knows: it is copying a store, or its disk is full, and heartbeats tell it what is committed. It voted for B all the same, or led with B's vote.

Now every heartbeat names the last committed entry, and a member that lacks that helps to elect no log that ends before it, its own included (`replica/src/hearsay.rs`). The group waits for A, and C's `waiting_for`
says why. Vouching for C overrules it, as does a vouching for any other member once C hears of it. Should A return after that, it sets its writes aside.

- **It stops no group with one lost disk.** The entry was on A and B. If either has lost it, the gate keeps that one from voting and standing until it has the entry again, so the rule refuses only what could not win. The
  model checks exactly that, in every state. A laggard still asks for pre-votes, so elections take the same time.
- **Tests.** `a_laggard_that_has_heard_of_writes_does_not_vote_for_a_restored_machine`, `…does_not_lead` and `an_operator_can_overrule_what_a_laggard_has_heard` fail without it. The model gains a restored machine and
  two old disks, and shows that this rule and [the gate's](../replication/bug-laggard_keeps_quiet_about_lost_writes.md) are each needed, and enough while the laggard runs.
- **The cost.** A heartbeat has a new field, `committed`, which changes the format. Before, a member inferred a commit from a rising `target`, and so learnt nothing in a quiet group.
- **It is stored.** At first it was held in memory, and the runbook said not to restart the laggard. Now it is a record of its own in the log, after the state, whose layout could not change.
  Storing it at every heartbeat would cost the second backup, which is always 10 ms behind, about seven syncs a second. So it is stored only if the entry is still missing a tick later, at most once a second, and
  not in the last 32 MiB of a disk. `what_a_laggard_has_heard_outlives_its_restarts` fails without it.
- **What is left.** A laggard that heard nothing, as in the script. And a machine that was *primary* in its snapshot, if no election has been held since: it needs no vote.

### Independent check

No fault was found in the laggard's refusal. The replica's seeded tests pass on 1,700 new seeds each. These were dismissed by reading:

| Suspicion | Why not |
|---|---|
| A late heartbeat makes it refuse a rightful candidate | What it names is committed for good, so every log that may lead ends no earlier. |
| A heartbeat from another founding or roster | It is dropped before it is handled. A member with no founding is at the gate, and heeds no heartbeat. |
| A replacement takes away the only other copy | A well member is shut out only once both others hold every committed entry, and one that is down counts as the lost disk. |
| The last committed entry has been trimmed, and has no term | A log is trimmed only through what is applied, and keeps the term of its base. |
| It goes on refusing after another member is vouched for | That member's messages all name the vouching, which is noted before they are handled. |
| Its word makes a member at the gate count two lost disks | Only if no reported log reaches the entry. It was on both other disks before the member asked, so one reports it. |
