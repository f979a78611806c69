# What the advice on sizing rested on

*2027-01-05 · speed · record*

This was part of the manual. The runs are from before the fixes that cost a third of the throughput, so the manual now allows half as much CPU again.

Measured under [the main job](../../benchmarks/README.md), where each write comes with a read. [scale.md](scale.md) has the runs.

| | Measured | Allow |
|---|---|---|
| Nodes' CPU | 0.7 cores a group at 1,170 writes a second; the three busiest primaries nearly filled their one thread | two cores for each group, fast ones, with room for the loss of a zone |
| Routers' CPU | 0.5 cores at 2,900 writes a second | a thread for every 3,000 writes a second |
| A primary's memory | 2.8 GiB with `cache_mib=2400` on 18 GB of data; backups under 0.3 GiB | `cache_mib` and 0.5 GiB for **every** member, as any may lead, and up to 1.25 GiB more if [many large transactions](../../docs/operate/security.md) are open at once; leave the rest to the page cache |
| Disk | 0.95 bytes for each byte of documents, indexes included, with text that hardly compresses | twice the data, for compactions, the log and range moves |
| Replacing a member | 64 MiB a second, which is `resync_mib_per_s` | 13 minutes for 50 GB, in which its group can spare no other disk |
| Draining a group, or filling new ones | 5 to 10 MiB a second for each, set by `move_mib_per_s` | [up to three hours for 50 GB](../../docs/operate/reshaping.md#how-long-it-takes) |
| Open files | three for each group and router thread, and one for each client | the limit above |
