# Limits that were thought unavoidable

*2027-01-05 · transactions · current*

For each, either an argument that no fix keeps the other promises, or what was changed. They are under the promises that they bound, in
[the guarantees](../../docs/reference/guarantees.md). An independent check's verdicts are [at the end](#independent-check).

## Two of a group's three disks are lost while the third lags

A write counts once two members have it: that is the brief. If those two disks go, no copy is left, so no design recovers it. Waiting for all three would stop
writes whenever one member is away, against promise 5.

What can be asked is that the loss is not silent. It is not, if both members know that they lost their disks, or if the third has [heard that the write was committed](../bugs/replication/bug-laggard_keeps_quiet_about_lost_writes.md) and has run since: the group
[stops until an operator vouches](restart-gate.md). It is silent if one comes back on an older disk that looks sound, on a rebooted machine, and the other does too or is empty. Then every byte in the
group is as in a story in which those two lost power before the write, and at most one its disk, and there the group must come back by itself. Only a witness outside the group could tell them apart, and it would have to
record each write before its acknowledgement. That is a fourth copy of the log's position in another group, whose election would then stop this one, against promise 5.
A witness that is told afterwards narrows the window and leaves the case.

## A machine is restored with its memory

We argued that [no fix exists](../bugs/limits/bug-machine_restored_with_its_memory.md), and were wrong for most restores: [the machine has lost uptime](lost-uptime.md). The argument still holds for one that has lost none, or too little to tell from drift, and has no VM generation ID.
Its member and the laggard then hold the same bytes, and read the same clocks, as if the primary had died at the snapshot and the member's process had been down since. There they must serve.

## Old machines whose names were taken

New machines take two members' names, which changes no membership. They fall silent, the old two come back under those names, and the third member reboots on an old disk. All three disks are then old, and hold the same bytes as
after a power cut, from which a group must come back by itself. A router that has run all along sees the same membership, and a term that may be the latest. Only a witness of every write could tell, as [above](#two-of-a-groups-three-disks-are-lost-while-the-third-lags).
The script loses 50 of 50, in the runs in which it shows.

## A fork of the catalog lists no group that can tell

A new router knows only the addresses that it was given. [Data nodes expose a fork](witnesses-of-the-catalog.md), but it finds those through the fork. If that lists no group, the router sees what it would in a new cluster, which it must serve.
If the nodes that answer were all away when the members changed, it sees what it would if nothing had changed and the other groups were down. To wait for those would break promise 5.

## A retry that only a dead router and a lost group knew of

With every witness gone, the retry and a new session's first write are the same request, and the second must be served. Only a third party that hears of each write before it runs could tell them apart. Claim replicas do, unless three are silent, and to wait for them then
would stop a healthy group for another's election. [Two narrower fixes were tried](../bugs/lost-groups/bug-retry_known_only_to_a_dead_router_runs_again.md). The first effect went with the group, so the data holds the write once.

## A number is used twice while three claim replicas are down

A transaction must commit while group C elects, so C does not hear of it. A write to C must be served while all the others elect. Two sides that must each serve alone cannot exclude each other.
[Waiting was built](../bugs/retries/bug-retryable_write_takes_a_transactions_number.md), and the healthy group then took 0 of 4 ordinary inserts. No reply is false.

We used to add that no stock driver reuses a number. [Java's does](write-digests.md): a client `bulkWrite` that could not get a connection is retried under the session's last number, which may be a transaction's, and just after an outage.
The argument does not rest on that, and the harm is small: the write is stored and acknowledged once, and the driver has already finished with the transaction. But a later status of that ID speaks of the write too.

## An aborted ID is sent again after its claim replicas are lost

A router may say that an ID can never commit once claim replicas have refused it. If all that knew of it are lost, and the router that said it never reports, nothing that is left differs from a story in which the ID is new, and a new one must run. A statement that was merely late
can be told by its old cluster time. One that a client sends afresh has a new time. To record each abort in every group would make it wait for any that is electing.
Java's driver can send a new write under such a number, but no stock driver begins the transaction again.

These six are [stated as limits](../../docs/reference/guarantees.md#limits-that-have-no-fix), and each keeps a test that shows it.

## After a reboot, a member needs both of its peers

Say that B has rebooted, C lags, and A is away. B's disk may be current, or a copy from before a write that only A and B had. B and C hold the same bytes in both stories.
If they serve, the second loses an acknowledged write. So they wait, unless an operator says which story it is. Promise 1 outranks promise 5 here, and only when two of
three members have failed at once.

## A prepared transaction's documents wait while another of its groups elects

G has voted yes, and H is silent. H's vote may be durable, and the client may have been told that the transaction committed; or H may never have voted, and will refuse.
G sees the same in both. To show the old document breaks promise 3 in the first story, and to show the new one breaks promise 2 in the second. Recording the outcome in a third place before the
reply would only move the wait to that place's election. Spreading it over a quorum of groups, as [the seats](one-fate.md) do for an ID, would end the wait, but only for groups that elect one at a time, and
at the price of one more durable round in every commit across groups. The brief asks for two-phase commit, and lets such documents be blocked for seconds; that was not built.

## A vouched group waits for every other after a vouched catalog

The catalog and g0 are vouched for while g1 is away. In one story both disks are current. In another they stopped at the same byte, and the other members then moved a collection to g1, which took acknowledged writes on disks that are all sound.
Both disks, and a router that has restarted, hold the same bytes in the two stories. If g0 serves, then in the second its reads miss writes that nobody gave up, and its own new writes are swept when g1 returns. Both are worse than the wait.

Only a third party that hears of each move before it ends could tell them apart. With two groups there is none. With more, each move could be noted by a quorum of other groups, as an ID is by its claim replicas. That was not built: it would cost every move a round, and
the wait would remain whenever too few sound groups answer, as after the loss of two zones. [Its page](../bugs/lost-groups/bug-vouched_group_waits_for_every_group_after_a_vouched_catalog.md) has the narrower options. [A later check](../reviews/last-changes-of-format-32.md) read this section.

## Three keepers of a global index are down

[Some case must remain](lost-keepers.md#why-some-case-must-remain). A collection with no global index has no such wait.

## An `_id` is unique only within a group, unless it is the shard key

An insert in G cannot know of the same `_id` in H without asking H, or a keeper of that `_id`. Either makes a plain insert wait for another group's election, against promise 5.
MongoDB makes the same choice, and applications that are written for it expect no more. What can be avoided has been: such [twins](twins.md) lose no data and stop no move.

## A cursor's later batches keep the time of its first

Its session may meanwhile have read something newer. A batch at a newer time could show the second half of a transaction whose first half an earlier batch had missed, against promise 2. The other way
out is to fail the cursor whenever its session has read or written since, which would fail every loop that updates what it finds. A cursor is therefore one read, made when it is opened, and promise 3 orders it there.

## A transaction that only read has the status `aborted`

Its commit changes nothing, so both answers describe the same data, and the answer is still given once and for good. A client that lost the reply and is told `aborted` reads again, which is harmless. This one *could* be
changed, by a durable write in every such commit. Likewise a group that a transaction only read has no effect to lose, so it stores nothing, unless [a pin](../reviews/checking-shared-increments.md) depends on it.

## Independent check

Each argument was read against the code, for a claim that is untrue and for a fix that it overlooks.

| Limit | Verdict |
|---|---|
| Two lost disks | The argument holds, but two claims were untrue. One member that knows of its loss does not stop the group, and cannot; the text is corrected. Nor did a laggard that had heard of the write; that is now fixed. |
| A machine restored with its memory | Holds, if the laggard heard nothing. One that had heard of the commit could refuse its vote, which would narrow the case. That has [since been built](../bugs/limits/bug-machine_restored_with_its_memory.md#a-laggard-that-has-heard-refuses). |
| Both peers after a reboot | Holds for a loss of power. It overlooks a *planned* reboot: a member that stops cleanly could leave its mark with one peer, to be used once. That would gain only availability, and was not built. |
| A prepared transaction's documents | A choice, as it says, and not an impossibility. The brief allows it. |
| Three keepers | Holds. |
| `_id` within a group | Holds. |
| A cursor's time | Holds. |
| A transaction that only read | True of the code. It is a choice too, and no data can contradict either answer. |
