# Refusals that drivers act on, and work that nobody waits for

*2027-01-10 · operations · current*

**Problem.** Four drivers were run against a mock that refused them, and our labels were read beside their specifications.

| Mismatch | What a driver did | Now |
|---|---|---|
| An overloaded commit lacked `SystemOverloadedError` and `RetryableError` | 1,000 to 4,000 sends in 3 s | It has both, with which the mock had about 32 |
| An `updateMany` that never ran had only the first | It was not repeated | It has both until its search has been answered. After that some copy of a write may have run |
| No `NoWritesPerformed` | | It goes with every such refusal. It speaks of one copy, and a driver then reports an earlier copy's error |
| No `baseBackoffMS` | Three sends in 0.6 s | 500, for three sends in up to 3 s |
| An overloaded `getMore` closed its cursor | The query failed | It waits |
| A batch that timed out had no counts | 50 of 200 writes were made, unsaid | Exact counts, where they can be had |

## `getMore`

The specification has a driver repeat it. That needs a cursor to outlive a failure in the middle of any stage, and a join or a sort does not. Asking the group again is three lines, and serves every kind of cursor.
A transaction's still fails, since it holds locks.

## A batch that runs out of time

MongoDB 8.3's `mongod` fails the whole command. Its `mongos` gives a write error, and in our run `n: 0` at index 0 for a batch that was blocked at its 51st write. We wanted counts that can be relied on.

| Option | Verdict |
|---|---|
| Count what has been answered, and give the rest an error | Not built. The round on its way may have run, so an application that resumed at the error would repeat increments |
| A message that has the group answer with what it has done | Not built. It needs a new format, and a late copy could still run |
| **Send each open write again as a failure** | Chosen. `Change::Fail` leaves a receipt or yields to one, so the answer is final, and no message changes |

It costs one round past the limit, and is given 250 ms. A single write still fails as a command, as in `mongod`.

## Work that nobody waits for

A router already cancelled a request when its command timed out or its connection closed, and a primary dropped it if it was parked. There were two gaps.

- A router that was behind read a command in one turn, and its connection's end in the next. By then the write had gone to its group. We had taken that to be covered, until a test with a paused router showed the write applied. It now reads twice from a socket that is closing.
- A primary that was behind ran each request before it came to the cancellation behind it. It now looks through what it has read first. A cancellation that is still in the socket comes too late.

A deadline in each request was not built. It would need a new format, and would tell a primary nothing until it had read the request, since clocks cannot be compared.

## `defaultMaxTimeMS`

It is a live setting, with MongoDB's two commands on top. On MongoDB 8.3.7 it limited `find`, `count`, `distinct` and `aggregate`, in transactions too, and not `$out`, `$merge`, `explain`, writes or a stream's waits. We do the same.
Without logins it did nothing there, since everyone then has `bypassDefaultMaxTimeMS`. Here it applies, as whoever set it would expect.

## Naming a conflict's holder

Only the holder's router knows its application. Sending that with every statement would cost the main job bytes for a rare error. So a group names the holder's session when a wait times out, and the waiter's router looks it up as `currentOp` would.
Another router lists only its 32 oldest transactions, so a holder can go unnamed.
