# Keeping the lead through a long turn

*2027-01-09 · replication · current*

**Problem.** A transaction of 48 MiB [deposed its primary](../bugs/limits/bug-large_transaction_deposes_its_primary.md) on a busy machine. Its thread took seconds over one turn, and sent no heartbeat meanwhile.

**Where the time went.** In a profile of the whole cluster, 30% of the samples were the kernel zeroing fresh pages, 10% copying and 3% checksums. None of our own functions reached 1%.

**Options.**

- *Log a prepare in parts*, as we had planned. It changes the commit path and a stored row, and does nothing for a large update, request or reply. Nor does any size bound a turn's time on a machine that is slow enough. Not built.
- *A new message that says "at work".* It needs a gate, and its own checks of who sent it. Not built.
- **Chosen: the watchdog repeats the last heartbeats**, or on a backup the last reply. The network may repeat any message, so this cannot cost a right answer, and backups of format 30 heed it too.

**Telling work from a hang.** It speaks only while all of these hold (`server/node/pulse.rs`).

| Condition | So that |
|---|---|
| The thread or its workers have had a processor in the last 0.3 s, or have waited for one while a backup is crowded too | One that is paused, deadlocked or waiting for a disk is replaced as before |
| They are not starved beside uncrowded backups | A primary whose machine alone is crowded is replaced in about three seconds |
| No job is computing outside the work budget: for 0.4 s in a request, or at a pace that would fill an election timeout | An endless loop with a processor to itself is replaced as before |
| The turn has lasted under 7 s less two election timeouts | Whatever else happens, the ten seconds hold |

Time in the kernel is not counted as computing, since that is where slow memory shows.

**Measured**, with the cluster, its client and four busy loops on one core of a machine at a load of 50 to 90. Each run is a new cluster, and one transaction of 48 inserts of 1 MiB.

| | Runs | With an election | Transaction failed |
|---|--:|--:|--:|
| Before | 20 | 13 | 12 |
| With the pulse, and the links free meanwhile | 21 | 1 | 0 |
| Also speaking 0.2 s after the last heartbeat, and not after the turn began | 20 | 0 | 0 |

**Wrong guesses.** We first judged a job by all its computing. A sort within the budget then counted as a loop, since a crowded machine inflates that too. We first bore any turn for five seconds, and with a timeout of three a loop kept the lead for over eight.

**Cost.** A primary that is very slow over one piece of work keeps its group waiting for up to five seconds, where it used to be replaced, and its successor given the same work.
