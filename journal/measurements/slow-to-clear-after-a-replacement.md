# Hot documents that were slow to clear after a replacement

*2027-01-08 · transactions · record*

Once, on a crowded machine, hot documents took 22 s to clear after a dead member was replaced. We could not make the replacement matter.

Each run was `waybill bench` for 40 s on two groups, with each primary killed in turn, on 32 cores with a load average of 40 to 65.

| Workload | Fault | The worst second's p99 |
|---|---|---|
| `peak`, 1,000 writes a second, 60 on the busiest item | killed, replaced | 72 ms |
| `contended`, 60 a second | killed, replaced | 74 ms |
| `contended`, 60 a second | paused for 3 s, killed, replaced | 1.3 s; 0.27 s before any fault |
| the same, at the same time | paused for 3 s, killed, *restarted* | 1.0 s; 0.7 s before any fault |
| `contended`, 200 a second | paused, killed, replaced | 99 s; 12 s in the first second, long before any fault |

With no fault at all, that document carried between 96 and 200 moves a second from one minute to the next, as the machine's load changed. A backlog clears at capacity less arrivals, so near
that limit any gap of a second takes tens of seconds. That is the likely story, though the first sighting left no record to prove it.

**Not explained:** in the last row it carried only 29 a second, with thousands waiting. A long queue may lower the rate that drains it.
