# Growing at the peak: a handover concerns two groups

*2027-01-04 · sharding · current*

**Problem.** We added six groups to 60 at the peak, with `--wide`, and [within 30 s the cluster was behind](../measurements/wide-at-the-peak.md). On four
groups, a drain had more than doubled the p99. The aim is that it at most doubles, with no error.

## What a handover cost

Copying was paced already. What was not was the *end* of each move, and going from 60 groups to 66 has over 300 of those. Each made
a new version of the collection, and:

1. **Every group was sent it**, logged it, forgot its kept pages, and turned away every request by the old route. Each request that
   came by the new route too soon sent the whole definition again. Transactions that had pinned any of its documents, anywhere, aborted.
2. **Every router thread helped to record it**, since it had found the donor ahead of the catalog. Each tried to write the whole entry.
3. **Moves that waited for their turn** each read and parsed that entry 50 times a second, and then all tried for the turn at once.

The first costs groups times handovers, and both grow with the cluster. So we could not see it on four groups, and only faintly on twelve.

## Options

1. *Let reads in flight carry on at their old time.* That was our plan. But they would still be turned away by every group first, and
   it does nothing for writes or transactions.
2. *Let a group serve any older route while its own ranges are the same.* A small change, but every group must still be sent every version.
3. *Give each group its own version*, as MongoDB does. We had [shied from that](many-moves.md#only-the-handover-needs-to-be-alone), because
   every proof about old reads rests on one version.

**Chosen: 3**, by argument, in a form that keeps the one version. The entry notes which groups took part in each of an unbroken run of
handovers, and a request names the latest version that concerns its group. Any other change ends the run, by doing nothing. The proofs
stand, since a third group was always allowed to hear late. A stale router is still stopped by the donor, which it must ask for those keys.

**One loop had relied on the old way**, and a driver's test found it by hanging. A write that takes a document to a new shard key runs again after a
conflict, by the same route. If the new key's range had moved, the document's own group used to refuse that route next time. Now it never did.
The loop now looks for a later route itself.

With it went four smaller changes. A router gives a move's own router 100 ms to record a handover before it helps. A busy collection's
handovers are half a second apart. Sessions count towards a group's pace, since a move may bring ten thousand. And a step of a copy no
longer spoils the group's kept pages.

## Removing a keeper

We had suspected that growing rebuilds every global index. It does not, until the groups double. But a *drain* did: any change of keepers
copied every entry in the cluster, unpaced, while writers posted twice. That is 60 times what the group holds.

Now another group takes the leaver's place in the list, and the new generation shares the old one's rows. Most values keep their keepers, and one posting
serves both generations. Only the leaver's entries are copied, at a set pace. It is still a new generation, so no rule about filling or retiring changed.
The heir must not be a keeper of the same values already, which takes six groups. Seeds from 450,000,000 drain one of seven; with the copy switched
off, at least one in ten fails.

## Results

The Go job, on 17 four-core virtual machines: twelve for nodes, and five for a router and a generator each. There were 1.5 million
documents, and a read by key took 3 to 6 ms. Each row is one run. Figures are the p99 of all the moves in that phase, in ms.

| Groups, schema, writes a second | Build | Before | Growing | Between | Draining | Worst second | Reruns |
|---|---|--:|--:|--:|--:|--:|--:|
| 12 + 2, wide, 14,000 | old | 34 | 59 | 49 | 78 | 175 | 730 |
| | new | 53 | 50 | 46 | 45 | 78 | 125 |
| 12 + 2, usual, 14,000 | new | 31 | 34 | 30 | 32 | 119 | 107 |
| 60 + 6, wide, 5,000 | old | 20 | 29 | 20 | 45 | 135 | 436 |
| | new | 27 | 38 | 31 | 34 | 92 | 9 |
| 60 + 6, wide, 9,000 | old | 39 | 72 | 49 | 122 | 165 | 1,267 |
| | new | 30 | 40 | 33 | 42 | 125 | 38 |

No run had an error, and every audit was clean. The old build is `fb8c88d`. The new ones are successive, and the last also has
[earlier reads](fresh-reads.md). Calm phases differ by half between runs, in both directions, so compare along a row.
We did not measure the changes one at a time. **The old build did not collapse in these runs**, which have either the peak's load for each group or
its number of groups, and not both. So that these were the causes of the collapse is our reading, and not proven.

**The spacing has a price.** A small group drains more slowly: 80 MiB took 58 s to reach 65 others, against 31. At first it also upset the
estimate, which rose from 30 s to 54, because one collection's waiting moves took all the donor's places. A collection now begins no move while it
has a queue. The estimate then never rose, though it began at 20 s for what took 45. With 400 MiB it was within a third from the start.

**Left as it is.** The donor still pauses the whole collection's writes, for a median of 10 to 20 ms, since it must also finish sending
receipts, which have no range. One router still carries every move, at about 0.04 cores for 20 MiB a second. Wide reads that meet the donor still
start again. And the pace is a setting, which does not follow how busy a group is.

**At full size** it held: [60 groups grew to 66 and one was drained](../measurements/scale.md#growing-and-draining-at-peak) at 70,000 writes a second, with no error. We did
not run the old build there again, and the reads had changed too. A drain went at half the set pace. We have not found why; that group was reading from disk.

## Changing another collection

During those runs a client sharded a new collection, indexed it and dropped it, 50 times in all. `shardCollection` took 0.05 to 0.16 s,
`createIndexes` 0.07 to 0.19 and `drop` 0.02 to 0.05, on 13 groups at the peak's load each and on 66 in the middle of a drain.

## Checks, and a drain that we had slowed

19,000 simulator seeds passed, most of which move ranges. Then chaos seed 4004 **broke `recovers` again**: a drain took 171 s, of 150 allowed.
Seed 4024 passed. For 110 s no move out of that group ended, even of an empty collection.

The cause was charging for sessions. A primary remembers that a recipient has its sessions only once a move has ended, and forgets at an
election. So nineteen moves that began together each sent every live session, which that drill makes by the ten thousand, and now they shared one
pace. The waste was old, and had been hidden. Now one move sends them all, and those beside it send only the sessions that have
[written under their collection's name](changes-under-load.md). In a test of eight moves, 4,824 sessions were sent before, and now under 1,200.

On that build 7,500 more seeds passed, and each chaos seed was run once more, unchanged, on an 8-core virtual machine with no kind of fault skipped. Both were clean.
The table above predates this change.
