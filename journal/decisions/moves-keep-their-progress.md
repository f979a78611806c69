# Moves keep their progress

*2027-01-08 · sharding · current*

**Problem.** Two runs of the hour of faults failed because a removal did not end in five minutes of kills ([the bug](../bugs/retries/bug-many_sessions_keep_a_drain_from_ending.md)), and a script showed that an index
built every 12 s kept a drain from ending with no fault at all. Both are one kind: some part of a drain began again from nothing. So every step of a move and of a removal was read for that.

| Step | What it lost, and when | Now |
|---|---|---|
| A move's copy of the sessions | All of it, at each new primary or router. Each of 60 moves also sent every refused session itself | One logged feed for each recipient |
| A move's documents | All of them, at the 21st election of the donor: the move was called off | Resumed any number of times |
| The same | All of them, at each `createIndexes` | The recipient's build covers its copies |
| A move's turn to hand over | Each new version ended it, so `collMod` in a loop starved it | A change waits, for longer after each missed turn |
| The survey before a drain's move | All of it, with its router | It takes no longer than that router has been the balancer, and the move takes what was covered |
| The copies of seats, receipts and the ledger, and the 20 s for cursors | All of each, with its router | A bookmark in the catalog, every 200 ms |

## Sessions

| Option | Why not |
|---|---|
| Start one move to each recipient, and the rest once it has passed the sessions on | Divides the work by 60, but that one still begins again at each kill |
| Store each move's place and its changed sessions, as for documents | 60 moves log 60 rows for each change, and a new primary must read them all before it serves |
| Store only the place, and find what changed by each session's `used_at` | Nothing more to log, but each new primary scans every session, so some rate of kills still wins. And an adopted session keeps its old time |
| **One feed for each recipient, over one log of changed sessions** | Chosen |

Only the last was built. A feed is a pass over the live sessions and then a place in the log. The log has one row for a session until some feed has read it, whatever the number of moves and
recipients, and a new primary reads only its last key. It is written only while a feed exists: from the end of a move's first pass until two minutes after the last move.
It replaces the notes that a primary kept in memory, and the narrow pass by name. A move of format 29 has no feed, and simply begins one.

While a feed is far behind, one move sends for all. After that each sends for itself, since a pause in writes must not wait for a move that is resting.
A move still needs only the changes that bear on it, so refusals that never stop cannot hold a handover up.

The feed is keyed by the recipient's founding, since a group that is formed again has nothing of it. The notes in memory were not.

## Index builds

Renames were made to wait ever longer for a drain, and the same could have been done here. But that throws copies away until the wait is long enough, and then refuses `createIndexes` for the hour that a large collection takes.
So the copy is kept. The recipient indexes arriving copies with no check of uniqueness, and passes over one that cannot be indexed: a copy may be stale, and the donor's build is the judge.
That is sound only if no range is handed over during a build, so the turn is now what waits for builds, where the beginning of a move did.
Builds that overlap without end would then starve the turn, so a new build waits for a move that has been copied.

Handing over during a build was considered and left: the build would have to follow the range, and a unique key would be checked by nobody if the donor had not reached it.

A rename still calls its moves off, and [gives way to a drain](../bugs/sharding/bug-renames_starve_a_drain.md).

## Results

One run each, on a shared machine at a load of 25 to 45.

| | Before | After |
|---|---|---|
| 60 collections and 20,000 sessions, six kills | 60 left | none left |
| 24 MB at 1 MiB/s, with a build every 12 s | not removed in 120 s | removed in 23 s |
| The drill's `swap-group-kills`, with the workloads of seed 70100, in a run of four minutes | (that run: not in 300 s, after 11 minutes of sessions) | 27, 28, 30 and 47 s; the promises held |

The tests are in `crates/router/tests/router/drains.rs`.

### Very many sessions

The four-minute run showed where the rest of the time goes. In each removal the ranges had left after a few seconds, and 20 s then went in waiting for the workloads' cursors. That wait used to begin again with each router.
An hour of that load leaves some hundreds of thousands of sessions, so 300,000 refused ones were staged, with one writer and no kills, at a load of about 55:

| | `addShard` | The moves | The rest of the removal |
|---|--:|--:|--:|
| As above | 22 s | 32 s | 19 s |
| A session with no receipts counts for 128 bytes and not 512; a parcel takes up to 1,000; four pages of receipts are stored at once | 23 s | 16 s | 13 s |
| Listings take up to 1,000 too (at a load of about 45) | 12 s | 17 s | 11 s |

Three recipients shared the donor's throttle, so that bounded the moves. The guess that `addShard` waited for the newcomer was wrong: it waits for each listing, one after another. It now has bookmarks too.

**Not changed.** A primary leaves an inherited index build alone for 2 s,
so kills that come faster than that hold up a build, and with it a handover.
