# Preferring a zone for primaries

*2027-01-08 · operations · current*

**Problem.** A busy document is held for about five round trips, most of them between a router and primaries. With primaries spread over three zones, two thirds of those cross zones.

**Chosen.** One setting in the catalog, which the routers' spreading heeds. A setting on each node would need a restart to change, and nodes that disagreed would pass the lead back and forth.
Elections ignore it, so it can delay no failover. A router spreads nothing until it has read the setting once.

`waybill-sim --busy-item 189 --zones Z`, one run each. Zones are 1 ms apart, and a round trip within the routers' takes 0.25 ms. Cells are a move's median, p99 and worst, in ms.
This was before an ID was claimed beside its first statement.

| Primaries | All is well | `--lose-zone`, half way through 20 s |
|---|---|---|
| Spread | 21, 114, 154 | 28, 481, 614 |
| In the routers' zone | 15, 55, 82 | 22, 438, 606 |

So it halves the busiest item's p99. Losing the zone was expected to cost more, since every group elects. It hardly does: they elect side by side, and this item's moves need nearly every group anyway.
On the build before, which probed every group, the worst move took 826 ms against 457. Work that needs one group does fare worse, since all of it waits where a third would have. That, and cold caches, were not measured.
