# What the fixes of format 33 cost

*2027-01-10 · performance · record*

**With a fresh profile of branches, no cost shows.** The first build had a stale one, and made about a fifth fewer writes per CPU-second than 0.5.0.

## With a fresh profile

63045b37 took five turns with 5bed3c7c, by the method below. Cells are writes per CPU-second, in order. Each new median is within the old build's range.
The host stole up to 24% in the first two rounds, mostly from the old build, which could hide a loss of a few percent. A few fixes came between the two measurements too.

| | Old | New |
|---|--:|--:|
| `one-128` | 2,848; 3,146; 3,277; 3,660; 3,441 | 3,189; 3,200; 3,486; 3,215; 3,573 |
| `five-flat` | 1,273; 1,590; 1,668; 1,749; 1,754 | 1,576; 1,667; 1,743; 1,713; 1,799 |
| `hot` | 525; 585; 627; 638; 609 | 578; 639; 629; 667; 628 |
| `five-2000` | 569; 576; 577; 552; 590 | 546; 557; 585; 546; 593 |

## With the stale one

**Method.** Old is 5bed3c7c (0.5.0), and new is f0a9c52f. Both are `make build`, on a virtual machine with 32 AMD EPYC cores that ran nothing else. They took turns three times, old first, running `python3 -m benchmarks.headline BINARY CASE --seconds 5`. No operation failed, and every audit was clean.

Both builds use the profile of branches recorded for 0.5.0. The new one is version 0.6.0, and a change of version renames every function of our crates, so it probably gains little from that profile. A profile [once gained 3 or 4%](../decisions/fewer-wake-ups.md), under other build settings.
**We forgot to record a profile when we raised the version.** That has since been done, and these figures are from before it.

Cells list every run in order, and times are in ms. Brackets give the host's stolen time, where that was 1% or more.

| | | Old | New |
|---|---|--:|--:|
| `one-128` | Writes a second | 13,180; 13,009; 9,729 (9%) | 11,038 (1%); 11,044 (1%); 9,016 (6%) |
| | Per CPU-second | 3,406; 3,545; 2,777 | 2,732; 2,782; 2,359 |
| | Move p50/p99 | 14.6/25.3; 14.4/25.7; 19.2/36.6 | 17.4/30.3; 17.7/29.7; 21.4/35.3 |
| `one-512` | Writes a second | 21,555 (1%); 20,495 (6%); 15,382 (24%) | 8,717 (44%); 15,718 (14%); 15,677 (15%) |
| | Per CPU-second | 3,415; 3,388; 2,933 | 2,068; 2,660; 2,585 |
| | Move p50/p99 | 30.3/62.2; 32.4/72.7; 44.0/99.8 | 80.4/188.4; 42.8/92.2; 43.8/85.5 |
| `five-flat` | Writes a second | 14,595; 14,330 (2%); 12,391 (7%) | 9,867 (13%); 6,885 (30%); 7,997 (22%) |
| | Per CPU-second | 1,724; 1,758; 1,627 | 1,236; 1,010; 1,098 |
| | Move p50/p99 | 11.4/22.5; 11.6/21.2; 13.0/32.6 | 16.0/36.9; 24.4/47.1; 20.9/38.1 |
| `hot` | Moves a second | 5,400; 5,264 (1%); 3,123 (29%) | 4,700 (2%); 3,780 (13%); 3,331 (20%) |
| | Per CPU-second | 610; 658; 512 | 493; 430; 410 |
| | Move p50/p99 | 11.6/16.8; 11.8/18.0; 19.5/37.4 | 13.2/22.0; 15.6/35.1; 18.3/34.6 |
| `five-2000` | Writes a second | 1,986; 1,978 (1%); 2,011 (5%) | 2,037; 2,015 (11%); 1,981 (1%) |
| | Per CPU-second | 599; 573; 555 | 503; 486; 466 |
| | Update p50 | 2.96; 3.26; 4.03 | 3.65; 4.29; 3.94 |
| | Move p50/p99 | 6.6/10.6; 7.3/12.2; 8.6/14.0 | 7.8/12.7; 9.2/36.1; 8.5/12.9 |

**The host was busy, mostly in the new build's turns,** so medians overstate the loss. The first round's pairs with at most 2% stolen lose 20% (`one-128`), 19% (`hot`) and 16% (`five-2000`) per CPU-second.
In the first two rounds of `one-128`, a write went from 111 to 147 µs in routers, 128 to 161 in primaries, 24 to 30 in backups, and 27 to 28 in stores.

A loss of rate or latency is likely, but not shown. Those two rounds are 16% slower, yet only `five-flat` has such medians outside the old range, and its new runs were all disturbed.
