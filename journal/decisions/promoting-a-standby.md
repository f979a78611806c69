# Silence is not consent to a promotion

*2027-01-10 · backups · current*

Independent checks of [the standby](a-standby-cluster.md) found fifteen bugs in its switch. They had three causes: a timer decided that a source was lost, each command had to opt in to being refused, and damage was worked out afresh from the groups that were listed.
Three earlier fixes, made one at a time, had each caused the next loss. So the rules went into two models first, `switch` and `promotion`, each of which fails without any one of its rules.

Only the chosen designs were built. The others were rejected by reasoning, and have no figures.

| Question | Choice | Rejected |
|---|---|---|
| When is a source lost? | Only if no address gives a TLS alert or a `hello`, within 3 s and four round trips a step. It needs no login | A longer timer, which moves the bug. An accepted socket, which a hung process and an empty load balancer both give |
| A source that answers in part | The plain command stops what answers, and fails. `--planned` stops nothing | Having `--without-source` stop it too: the manual says that it leaves the source alone, and a rehearsal relies on that |
| Proof before the stop | The standby reaches the source's present time, and no group is full. A running follower is left to do it | Always fencing the follower first: its supervisor would start it again, and each would fence the other. Going back from `promoting`, which routers of 0.5.0 refuse |
| Which commands a read-only cluster refuses | A required column of the command table. Whatever creates a collection names a writer, whichever command asked | The list of names that it replaces |
| A batch that the stop cuts | The group refuses each statement, without a receipt | Stopping it as a time limit does. That stores receipts after the drain, which the standby would lack |
| An application's drop, or the operator's? | By the right `restore` | A new option, which breaks the manual's steps for everyone. The age of the connection, which is a guess |
| A stop with no standby | Refused, but to `root`, who could as well drop everything | Undoing it. A standby that has been given up can still be promoted on a stop |
| The record of damage | The catalog's notes of reconciliations, with the groups' terms and losses | A new counter in every group. It would need a gate, and would not know what 0.5.0 had hidden |

The count of damage can fall, if an old catalog forgets the note of a removed group. But that vouching begins a later era than any before it, so the count never returns to a value that a checkpoint holds, and only equality is asked.

## What is left

- Without logins everyone is an operator, so a stopped source acknowledges any `dropDatabase`. So it does for an application that has `restore` or `root`.
- A stop begins in the catalog. While that is down nothing can be stopped, and the command fails.
- Two standbys can both be promoted on one stop.
