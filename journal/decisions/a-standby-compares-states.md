# A standby compares states, and carries fates

*2027-01-10 · backups · current*

Independent checks found fifteen ways in which [a standby](a-standby-cluster.md) differed from its source, or spoke falsely, and said nothing. Most had one cause: the follower replayed commands, and never looked at the result.

## What was chosen

Only the chosen designs were built. The others were rejected by reasoning, and have no figures.

| Question | Choice | Rejected |
|---|---|---|
| Definitions | Replay, and then compare the two clusters' `listSnapshot` by collection id: after a round with a change, at each start, in a drain, and every 10 s. Indexes, views and zones are mended in place | Working out the wanted definition from events, with the archive's replayer. That is a second replay to trust, and no event tells of zones. Comparing in every round, since a listing has every range's boundary |
| An index that is building | Changes go on, the checkpoint lists the build, and it counts as lag | Waiting for it, which is simpler, but would lose an hour of writes if the source were lost during an hour's build |
| Users while catching up | Those of the round's end, first | Those of each batch's time, whose snapshot is gone after five minutes |
| A user's identity | The source's id, in a record | Giving the standby's user that id, which would log out every reader of an existing standby once |
| Fences | Restored outcomes that refuse one ID | The standby's own fences, which need a session's name under another key. Counting them as the session's highest number, so that one question about a later number would end the session |
| Prepared transactions | One record, replaced in each round | Clearing possible outcomes after a drain, which would also clear those that the source has from a loss or a restore |
| A backup of a standby | It reads the journals at its snapshot | Merging in each batch, which the first design rejected for its cost |
| Change streams | Refused | A transaction for each of the source's, which gives up batching |

## What went wrong

- **Asking again for an index stalled the follower.** A comparison begins a failed build again, and a router made the second `createIndexes` wait for the whole first build. The script passed all the same, but showed the index there too early. A router now leaves that build running too.
- **Going back logged the operator out.** The emptied source had no record of its users' ids in the new cluster, so it dropped and made them all. An existing test found that. A standby now records its own ids too, and the old source reads those.

## What is left

- A refusal that lasts 30 s still costs a copy, whatever its cause.
- A copy still reads by the unsliced path.
- A comparison does not drop a collection or view that only the standby has, nor compare documents.
- A stream over a whole cluster that stays open while that is emptied and becomes a standby gets net effects.
- Backups and archives do not carry a cluster's own fences.
