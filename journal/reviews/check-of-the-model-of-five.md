# Check of the model of five

*2027-01-08 · replication · record*

An independent check compared `model/src/five.rs` with the replica, and extended it to the faults that [the last check](check-of-groups-of-five.md) found.

**Acknowledged writes were lost, in a third way.** In a group that has grown, two founders go back to disks from before the growth. One answers the other's probe, and then catches up.
The third founder goes back too, and answers. The one that waited has now heard both its peers, and passes the gate of three with nothing, though three disks were never lost at once.
`AskAgainAfterRestart` prevents that among five, but was applied only by a member that knew of the growth. Now it applies at every size, except while a group is being formed.
The price is another round or two of probes, a heartbeat apart, when two members of three are at the gate together. `founders_forget_the_growth_in_turn` failed first.

**And in a group of three,** which the extended model found at the end of a shrink. The primary's sync is late. One backup acknowledges a write, comes back on an old disk, and probes the other.
That one then acknowledges too, so the primary commits, and crashes without the write. Neither answer covers it, and the first backup and the primary elect a log that lacks it.
`model/src/group.rs` misses this, since its primary syncs an entry as it logs it. Now an acknowledgement names every voter's disk generation among three too, so the primary drops the first before it counts the second.
That costs each acknowledgement three bytes or so and an allocation at each end, which has not been timed. `an_acknowledgement_outlives_its_disk_among_three` failed first.

| The model had | The replica has, and now the model |
|---|---|
| One lost disk in a change of size | Two, from the fifth's vote until a shrink begins; and any of a member without a vote |
| A membership synced as it is adopted | One that a crash undoes, with what a primary has logged since |
| No members without a vote | Ones that copy, answer and are waited for: `HearTheFifth` and `SyncBeforeResizing` |
| A floor that only rose, even on answers since discarded | One drawn from each peer's latest answer, and lowered later |
| Every disk generation in every message | All in a report, the sender's in a probe, and otherwise the voters'; among three, only in an acknowledgement |
| Asking again at every size | The same, since the fix |

The model fails without each of the two rules, and without either fix. A member that only answers now adopts a membership when it is asked, which saves four states in five.

**Held,** with one member that stands, and the rule that no majority could elect a log that lacks a write. Member 1 leads.

| Case | Disks lost | Millions of states |
|---|---|---|
| Growing, with unsynced memberships | 1 and 2; 2 and 3; 1 or 2, with 4 or 5 | 3 to 24 |
| Just grown | 1, 2 and any other, in turn | 9 to 15 |
| Shrinking, with unsynced memberships | 1 and 2; 2 and 3; 1 and 4 | 3 to 13 |

The growths were searched before the second fix. **Not finished** in seven minutes on a busy machine: either change with 4 and 5 lost, and a shrink with 2 and 4, or with 5 and a founder.
Nor, of the binary's older cases, were the two with two lost disks and candidates in two terms.

**Not modelled.** A second primary beside two lost disks in a change of size. A disk that is lost twice, or goes back only part of the way; a reboot on a sound disk; an append of part of a log; a growth that is called off or follows a shrink; vouching; replacements.
A disk that is known to be lost is treated as one that is not, which may do more. Stalls are not looked for.
