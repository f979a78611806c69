# A short trial at full size

*2027-01-08 · speed · record*

## The questions

Sixty groups as processes on 32 cores carry about a tenth of the peak, so one machine cannot answer these.

1. With reservations, anchors and freshness from the touched groups, what is a move's p99 at 70,000 writes a second, with even items and with the busiest at its true rate?
2. What binds first when the rate is raised: the busiest item, the hubs' deciding threads, or the routers?
3. Does any cost still grow with the cluster, now that each router holds links to sixty busy groups?
4. What do a silent primary and a paused zone cost at the peak?

The smallest cluster that has held this rate is [the earlier runs'](scale.md): 84 machines of four cores, of which the kernels counted 144 cores busy.
