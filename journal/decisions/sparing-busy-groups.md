# Sparing a group that holds a hub

*2027-01-04 · sharding · current*

**Problem.** At the peak, a group that holds a hub warehouse has its one thread 82 to 91% full. The hub is one shard key, so no move can divide it.
The balancer weighed only bytes, and gave that group its full share of everything else.

## What to balance by

Weighed, not all built.

1. *Move ranges from the busiest group to the idlest.* The range that helps most is the hub, which then makes another group the busiest, for ever.
2. *Give each group a share in inverse proportion to its load.* The remedy lowers the load that it is judged by, so it settles only
   with careful damping. And load falls every night, so gigabytes would move out at each peak and back after it.
3. *Judge a group by its excess, and have two states.* The excess is its requests above the median group's, summed over collections. A
   *spared* group keeps the collections in which it has an excess, and has a quarter share of the others.

**Chosen: 3.** Sparing a group does not change its excess, so there is no feedback to damp. It begins after five minutes above half of a usual
group's load, and ends after four days below a quarter of it. The mark is in the collection's entry, and a spared group simply counts as
holding more than it does, so planning, draining and the estimate need no new case. A balancer that takes over has no history, which only
puts changes off.

We count requests and not processor time, since a core reads no clock. A dear request therefore counts as a cheap one.

Two things were wrong at first:

- **After a cluster doubles, the old groups all have an excess.** Traffic that only comes of holding more bytes is now left out.
- **A burst of traffic made an archive seem worth moving.** The driver test found it: loading the archive was the burst. A collection must
  now have had a twentieth of the traffic for the same five minutes.

## What it gives

Twelve groups at 14,000 writes a second have no hub to speak of, so we made one by moving all of `stock` to one group. That is a fifth
of the peak's traffic on stock, where a real hub has about a seventh. One run of the Go job, on 17 four-core virtual machines, with `busy_for_s=40`:

| | That group's thread | The median group's | Move p50 | Move p99 |
|---|--:|--:|--:|--:|
| Before, for 45 s | 68% | 28% | 13.4 ms | 32.6 ms |
| While 335 MiB left it, for 42 s | 66% | 30% | 13.3 | 35.3 |
| After, for 53 s | 54% | 30% | 12.0 | 23.3 |

It gave up shipments, invoices, customs and pallets, and kept its stock. Nothing moved afterwards. The thread has a fifth less to do, where our model
said a quarter. The p99 of calm runs on these machines varies by as much as that gain, so the thread is the firmer figure.

**Not done.** A busy range that *could* be divided is not split by its load. The hub itself still has one thread. The return of a group's share
is tested only in a unit test, since it takes four days, and the simulator's clusters are too idle for any of this.
