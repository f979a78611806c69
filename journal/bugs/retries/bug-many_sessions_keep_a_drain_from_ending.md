# Many sessions kept a drain from ending

*2027-01-05 · retries · fixed*

**How it showed.** The [last check](../../reviews/checks-of-the-last-round.md#repeated-on-49cd659) was to be one unbroken hour, seed 70100. Eleven minutes in, `swap-group-kills` began to remove a group, while it killed a primary or a router every 1 to 5 s.
The group was still there after the five minutes that the check allows, against P60. One move left it in all that time, while moves between other groups went on. When the kills and the load had stopped,
each of some 60 moves took about 66 s, even those of empty ranges, and the removal ended. No answer was wrong, and nothing was lost.
Seed 70113 failed the same check after 30 minutes, with at most two moves done in five minutes. Its three earlier removals had taken 31, 65 and 123 s. Its cause was not traced apart.

**Cause.** A move sends its donor's live sessions before it hands over (`pack_sessions` in `shard/src/moves/export.rs`).

- Its place in the documents is stored, but its place in the sessions is not. So each new primary or router begins them again.
- Moves that run beside one that sends them all send only the sessions that used their collection's name. But a session that has had a number refused, as by a status query, may have used any name, and every move sends it.
  That run's workloads begin a new session for many of their transactions, and ask their status.
- A busy group holds all its moves together to `move_mib_per_s`, and a session counts for 512 bytes. So 60 moves of 20,000 such sessions take about 50 s, and none ends until nearly all do.

[The script](../../../tests/bugs/retries/many_sessions_keep_a_drain_from_ending.py) stages that, with 60 collections of one document. After six kills all 60 were left, on 49cd659 and on c43cd52 alike, in one run of each. With no sessions the drain ended.
Without traffic, and with no kills, 75,000 such sessions made it take 10 s in place of half a second. That is well short of the 66 s, on a machine as crowded, and the rest is not explained: the failed run's sessions were not counted.

**Fix.** All the moves to one recipient share [one logged feed of sessions](../../decisions/moves-keep-their-progress.md), and the other steps of a removal keep their place too.

**Tests.** `a_drain_of_many_sessions_ends_though_its_primaries_keep_dying` and its neighbours, in `crates/router/tests/router/drains.rs`.
