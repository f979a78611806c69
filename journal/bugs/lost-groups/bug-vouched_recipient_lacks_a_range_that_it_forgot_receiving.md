# A vouched group lacks a range that it forgot receiving (open)

*2027-01-09 · lost-groups · open*

**Found by** the independent checks of vouching, 2027-01-09, as a known issue with no script.

**How it showed.** A range moved to g1 while one member was down, and that member was then vouched for. 50 of 100 documents were gone, all older than its disk, and nothing said so.

**Cause.** A donor clears its copies once a majority of the recipient has the range. To the recipient they are recent writes, which vouching gives up.

**The attempt.** The donor keeps old versions, so reconciling might copy the range again from just before the move. That read was tried by hand on a real cluster.

| When | A read of the range, as of before the move |
|---|---|
| Seconds after the move | All 50 |
| Once `history_s` had passed | Refused |

So it would help only if two disks were lost, and an operator had vouched, within five minutes of a move. It would also need a way to write past the hold on the group, which no late router could repeat after an application's delete. It was not built.

| Other option | Why not |
|---|---|
| Hand over only when every member of the recipient has the range | One member that is down would stop every drain into its group. |
| The donor keeps the range until then | That covers this script, and is the one left to try. It needs the same second copying, and a full or draining donor cannot keep anything. |

No rule covers a disk that went back to an image from before a move which all three members had: the documents are then on no disk.

**What was done.** A router that reconciles the group logs an error with the collection's name. That is no fix, and a definition that reaches the group first hides it.

**Test.** The script of this name, as an expected failure.
