# Limits on clients and on regular expressions

*2027-01-04 · security · current*

## One query could take a group down

The regular expression library gives up after a million backtracks, and that was thought to be a bound. But one
backtrack can read the whole string. `(?=.*x)a` on one string of 900 KB stalled the primary; the router resent the query
to its successor, which stalled too. After 20 s two of the three members were still silent. It was found by asking what
the worst case of each part of the library is, and trying it. The same query is now refused in 0.14 s, with no election.

A core has no clock and the library cannot be interrupted, so each search is charged its worst case beforehand, against
a budget for the document. By itself that would refuse ordinary patterns on large strings. So a pattern that an automaton
can run is given a small DFA once its worst case matters, and then costs only the string's length: three such took 15 to
48 ms on 15 MB. A pattern that must backtrack is tried with limits that rise fourfold, and pays for those that it needed.
Nine hostile cases in `regex_cost.rs` are all refused, the slowest after 0.45 s in a test build on a busy machine.
Compiling is charged too: a list of 100,000 patterns is as good an attack as one bad pattern.

All of this has since given way to [PCRE2 and one budget for all work](work-budget.md).

## Slow clients

A timer for each message would cost every request something. Nearly all clients hold no bytes between turns of the loop,
so only a change in what is held is noted, and a sweep once a second does the rest. Closing the largest holders as soon as
memory is short would hit an honest bulk load, so those that have not moved for a second go first, at a quarter of the
limit. A message that is too large before a login is answered from its header and then skipped, so that a driver which
forgot its password gets the usual error, not a closed socket.

## Descriptors

A router that had run out of descriptors survived, but could not dial a new primary, and a node in the same state could
not open its next log file. Now a router refuses a client whose descriptor is among the highest, which needs no counting,
and tells it why. A node bounds each kind of caller by a part of its limit, and the store by half when the limit is low.
A node whose limit is lowered beneath its own needs still stops, with the cause in its log. We did not try to ride that out.

`python3 benchmarks/security.py crowd` opens 10,000 connections to one router and runs a query on each. The router's peak
memory went from 42 to 84 MiB, and with TLS and logins from 49 to 167 MiB.

## Results on their way to a client

An independent check took a router with `query_memory_mib=64` past 800 MiB with 100 finds. The budget counted sorts and
idle cursors, but not pages from the groups, batches or replies. Our own version of the check has 100 threads each read
30 MB from three groups (a test build, on a crowded 32-core machine):

| | Peak memory | Finds that failed | Time |
|---|---|---|---|
| Before | 1,873 MiB | 65 | 4 s |
| Waiting for room, first try | 1,367 MiB | 0 | 10 s |
| With cursors counted during a `getMore` | 188 MiB | 0 | 11 s |

The router held 144 MiB before the finds began. The first try had a hole: a cursor gave back its reservation when a
`getMore` took it, which had been harmless while a `getMore` never waited. The ledger read 12 MiB throughout. We blamed
the allocator first, and turning off its delay in returning memory changed nothing.

Three ways to count a page were weighed, and only the last was built:

- *Reserve the largest page before each read.* That is 4 MiB for every lookup of the main job, so 64 would fill the default pool.
- *Tell the group how many bytes to send.* A page always has one document, which may be 16 MiB.
- *Count it on arrival; if it does not fit, drop it, wait, and read it again.* Reads can be repeated, and one under 16 KiB
  touches no shared state. Later pages are paid for in advance, by the size of the last. Under pressure a first page is read twice.

Commands wait while they hold pages, so they could deadlock. Letting the router's oldest command overdraw would mend that,
until its client stopped reading. So each user has one such command, and nobody waits for another user.

Waiting cannot help with idle cursors, which may stay ten minutes, so their leftover documents go to the disk. What
cannot go there is limited by the *dynamic threshold* that switches use for their shared buffers (Choudhury and Hahne):
a client may hold some multiple of what is still free. A fixed half would waste memory with one user, and fail with two.
A pipeline's pages spill as they arrive if memory is tight; before that, 97 of the same 100 reads failed as pipelines.
What a pipeline is in the middle of computing can neither wait nor spill, so a crowd that builds large values is still refused.

That crowd of pipelines still failed now and then. The first few had filled half of the memory while there was plenty,
and kept it while their `getMore`s queued behind the rest, which were then refused. Now a command that is waiting spills as
soon as memory is tight, a pipeline's own scan included, and a page is not counted once it is used up. Runs that failed,
before and after: 2 and 0 of 18 with 32 MiB; 9 and 0 of 9 with 24 MiB, and the same with 20.

## A crowd on the HTTP port

The port gave each connection a thread and refused the 33rd, so 32 idle sockets failed `/health`. Any limit that refuses
the newcomer can be filled. Now hyper reads requests on one thread, and the newcomer displaces the oldest connection of the
address that has most. hyper alone would not have mended it, but it replaces our own parsing, for five more crates.

## Guessing passwords

Locking an account lets a stranger lock out its user. So does a strict queue for each address, since behind a load balancer
all clients have one address. Delaying only failures is no use against a guesser who takes silence for a no. So both
answers are delayed, for that address and name, by 2 s at most. The price is that more connections still buy more guesses.

## What else a stranger or a user with no role could spend

- A command sent with `moreToCome` outlived its connection, as an unacknowledged write must. A waiting `hello` could be sent
  that way with no login: 8,000 closed sockets held 158 MiB for good. Now only a user who may write has that right.
- A user with no role left 700 permanent status records a second, and opened 2,000 transactions a second. Such users now
  share 100 commands a second. A user who may only read is paced alike, but only in commands that leave a record. One who may write can fill a disk anyway.
- A stranger could fill `connections_max`, and keep it full by pinging. Closing strangers to make room would hit drivers' monitors, which
  never log in. So the dynamic threshold applies here too: an address may hold as many such connections as there is room left. Behind a load
  balancer that hides addresses, a stranger can still keep newcomers out.
- One user's idle cursors could fill `query_disk_mib`, after which nobody's sort could spill. The disk is now shared by the same rule.
