# Threads and sockets

*2027-01-04 · speed · current*

**Problem.** CPU for each write is a headline figure, and much of it is not our code. In a profile of the main job
(five groups, flat out, a busy 32-core machine) 46% of the samples were in the kernel, and the largest single item, at
16%, was switching between threads. So the design counts wake-ups and system calls.

**Options.** The plan named tokio. A core is one state machine, so with a task for each socket every message would
cross a channel to reach it, and often a thread. We wrote plain event loops on mio instead, and measured the other later.

- **A node** has one thread for its sockets and its core, one that writes and syncs the log, and one that
  [writes the store](stalls.md). A turn of the loop
  reads each ready socket once, runs the core once, and writes each socket once. Batches grow with the load, and
  nothing waits for one to fill. A sync costs two wake-ups, one each way.
- **A router** has a few workers, each with its own clients and its own link to every node, so a request never
  changes threads. More workers mean smaller batches, so the default is one for each eight cores, and four at most.
  That number is a guess: we ran 1, 2, 4 and 8, but other work on the machine moved the results more than the setting.
- A short read ends a socket's turn, which saves the read that would only say "nothing more".

## Against a work-stealing runtime

`2d0e886`, removed in `3659246`, is the router on tokio's multi-threaded runtime. Each client is a task that reads a frame,
runs the command and writes the reply, with no channel between. The process has one core, behind mutexes, and one link
to each node, with a task that reads it. One more task writes whatever has gathered for all links, after yielding once;
in a trial that was worth 11 to 17% flat out.

It shares all command and routing code with the kept design, and the nodes are unchanged. One written from scratch
would lock the table of requests by group and not whole, would not take locks on a connection's private state, and
would not need `unsafe` to declare its tasks `Send`. It also lacks back-pressure on clients that do not wait for replies.

One router and five groups on an 8-core virtual machine, three alternating runs of 6 s. System calls (from `perf`),
context switches and CPU are the router's, for each write with its read, as medians. Every audit was clean.

| Threads, load | | Writes per CPU-second, all processes | Move p99, ms | Calls | Switches | CPU, µs |
|---|---|---|---|--:|--:|--:|
| 2, main job flat out | owning | 3,573, 3,900, 3,059 | 29, 26, 35 | 8.4 | 0.25 | 69 |
| | stealing | 3,583, 3,912, 3,049 | 29, 27, 36 | 7.4 | 0.25 | 75 |
| 2, main job at 3,000/s | owning | 1,007, 1,048, 940 | 5.2, 4.7, 8.1 | 17.2 | 3.6 | 230 |
| | stealing | 941, 952, 948 | 5.6, 5.1, 5.9 | 21.1 | 4.4 | 278 |
| 2, `hot` flat out | owning | 1,542, 1,621, 1,463 | 17, 16, 20 | 19.3 | 0.77 | 154 |
| | stealing | 1,632, 1,558, 1,704 | 15, 15, 15 | 16.9 | 0.79 | 159 |
| 2, `hot` at 3,000/s | owning | 750, 708, 769 | 8.0, 11.2, 9.3 | 33.1 | 4.5 | 331 |
| | stealing | 734, 721, 720 | 5.9, 7.5, 8.7 | 32.5 | 4.4 | 357 |
| 4, main job flat out | owning | 3,174, 2,862, 2,784 | 34, 35, 37 | 10.6 | 0.79 | 103 |
| | stealing | 3,650, 3,531, 3,168 | 27, 29, 34 | 7.9 | 0.51 | 88 |
| 4, main job at 3,000/s | owning | 1,016, 923, 942 | 4.3, 6.5, 8.0 | 18.2 | 4.8 | 264 |
| | stealing | 1,008, 884, 950 | 5.6, 8.1, 5.6 | 24.3 | 6.2 | 312 |

**Kept: owning, narrowly.** We had guessed that stealing would lose clearly, and it did not. With two threads they tie
flat out, and stealing has a somewhat better p99 on `hot`. At 3,000 writes a second on the main job, owning takes a fifth
fewer system calls and switches, and 17% less of the router's CPU. With four threads flat out, **stealing wins by
14 to 23%**. We take that to come from its shared links, which make larger batches, since owning on two threads did as
well as stealing on four. So owning is as good only while it uses no more threads than the load needs. What decides it
is that it runs the same executor as the simulator, with no `unsafe`. These runs dealt clients out evenly; routers now
fill one worker with 64 before using the next. Neither design was compared on more than four threads.

## Links

A router's threads now [share their connections, which may hold messages](shared-links.md).

TCP doubles its pauses while a peer is cut off, so after a 90 s partition it can stay silent for a long time. A link
whose peer's kernel has been silent for 2.5 to 3 s is closed instead, and dialled afresh about once a second. The
kernel does the watching (`TCP_USER_TIMEOUT` and keep-alives). Pings of our own would wake both ends of some 1,600
links on a machine with 60 groups, and would drop links whenever a process stalled. Noticing a paused process is the
cores' job. Past 64 MiB of unsent output a link drops messages, which the protocol allows.

We had believed that a stalled process keeps its links. That holds only until its buffers are full: `TCP_USER_TIMEOUT` also counts a closed window. We left it so. Without the
timeout, probes of a closed window back off for up to two minutes, which is the slow healing that it is there to prevent, and the sender holds a backlog that its far end will no longer want.
A primary that has been still for 2.5 s has been replaced, unless `election_timeout_ms` was raised, and then the cut costs the open transactions of routers that had megabytes to send it.
`test_a_backup_that_is_paused_until_its_links_are_cut_costs_no_election_and_catches_up` shows the cut, and that it costs a backup nothing.

Two members share one connection, so that TCP's acknowledgements ride on the replies.

## Measured, one run each, on a 32-core machine that was busy with other work

| | |
|---|---|
| `cluster up --groups 60`, until serving | 2.0 s; 0.7 s to restart |
| Those 185 processes, idle for 10 s | 0.25 cores in all, 31 to 47 MB each, 25 MB of disk in all, no elections |
| `cluster status` of them | 0.09 s |
| 10,000 connections to one router, each after one query | 41 MB before, 93 MB after |

## The allocator

mimalloc first replaced `malloc` itself, so that RocksDB would use it. The binary then crashed before `main` under
libfaketime, which the fault tests preload: that library allocates while it starts, and the crash was in freeing that
memory. mimalloc reads the clock as it starts, so we take it that each re-entered the other. Now it serves Rust and C++'s
`operator new`, and `malloc` stays the C library's. We have not measured it against jemalloc or glibc.

## Addresses on one machine

Each process needs an address of its own, and clusters must not collide. The router on port P brings the 254 addresses
127.P.x, with P written as two bytes. Two running clusters share no port, so they share no address, with no registry.
Nodes listen on 7400 and serve HTTP on 7401, below the ports that the kernel gives to outgoing connections.
