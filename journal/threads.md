# Threads and sockets

**Problem.** CPU for each write is a headline figure, and much of it is not our code. In a profile of the main job
(five groups, flat out, a busy 32-core machine) 46% of the samples were in the kernel, and the largest single item, at
16%, was switching between threads. So the design counts wake-ups and system calls.

**Options.** The plan named tokio. A core is one state machine, so with a task for each socket every message would
cross a channel to reach it, and often a thread. We wrote plain event loops on mio instead, and did not build the other.

- **A node** has one thread for its sockets and its core, and one that writes and syncs the log. A turn of the loop
  reads each ready socket once, runs the core once, and writes each socket once. Batches grow with the load, and
  nothing waits for one to fill. A sync costs two wake-ups, one each way.
- **A router** has a few workers, each with its own clients and its own link to every node, so a request never
  changes threads. More workers mean smaller batches, so the default is one for each eight cores, and four at most.
  That number is a guess: we ran 1, 2, 4 and 8, but other work on the machine moved the results more than the setting.
- A short read ends a socket's turn, which saves the read that would only say "nothing more".

## Links

TCP doubles its pauses while a peer is cut off, so after a 90 s partition it can stay silent for a long time. A link
whose peer's kernel has been silent for 2.5 to 3 s is closed instead, and dialled afresh about once a second. The
kernel does the watching (`TCP_USER_TIMEOUT` and keep-alives). Pings of our own would wake both ends of some 1,600
links on a machine with 60 groups, and would drop links whenever a process stalled. Noticing a paused process is the
cores' job. Past 64 MiB of unsent output a link drops messages, which the protocol allows.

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
