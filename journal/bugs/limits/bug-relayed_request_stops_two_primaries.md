# A request that stopped one primary was given to the next

*2027-01-05 · limits · fixed*

**How it showed.** A router that reached its primary through a backup sent a request that aborted it. The router never heard which request
was to blame, and sent it to the successor, which died too. So did a request whose link failed just behind it, one that ended the process with a
segmentation fault, and one that had it killed for memory.

**Cause.** The watchdog named a suspect only on the socket that the request had come by, only for processor time or `SIGABRT`, and only if it
was a read, a write or a step of a move.

**Fix.** The watchdog tells every router, and both other members, which tell every router too. A successor has passed the word on before it
says that it leads, on the same link. Each router thread numbers its requests from a random place, so a name means one request in the whole
cluster. `Busy` goes the same way, so that a relayed router does not hasten the election before the name has come.

A crash waits, for up to half a second, until that has been written. That now covers `SIGSEGV`, `SIGBUS`, `SIGILL`, `SIGFPE` and `SIGTRAP`, unless
they came from `kill`. A kill for memory cannot be caught, so a job is named beforehand, once the process has grown by 128 MiB during it. Every
kind of request can be named, but for those that settle a transaction.

**What cannot be done.** A `SIGKILL` that comes with no warning looks the same as an operator's, and failing whichever request was running would
fail a sound one in most ordinary failovers. So a request is not named if its primary was so near its limit that less than 128 MiB, or the first
tenth of a second, was enough. Memory that a request takes over many turns is bounded by the limits on replies, transactions and the overlay, and
not watched here.

**Tests.** `test_a_request_that_stops_a_primary_stops_no_other_whichever_way_it_came`, and the `segfault`, `overflow` and `swell` cases of
`test_a_request_that_stops_a_primary_is_not_given_to_the_next_and_others_are`.

**Cost.** A new message between members, and a byte on each of the others. About four more bytes on each request and reply. A busy primary reads its
own figures 20 times a second. Not measured.

**Independent check.** Twelve faults under requests and replies of up to 12 MiB, with killed and paused primaries and relays among them, blamed no sound
request. Requests that did stop a primary, [with costly keys](bug-encoding_a_key_escapes_the_work_budget.md), were named. By reading, growth is that of
the whole process, so a job that waits for the disk while other threads grow can be named wrongly; it fails only if its primary is replaced before it is answered.
