# Limits on clients and on regular expressions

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
