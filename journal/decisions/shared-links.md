# Connections that a router's threads share, and that hold messages

*2027-01-10 · operations · current*

[A later page](what-a-request-costs-a-router.md#when-a-link-holds) asks for more company before a link holds.

**Problem.** At full size nearly every request and reply had a packet to itself: 3,600 connections carried about 170 requests a second each, and the network's round trip grew fivefold with the load.
[It is packets that fill it](../measurements/first-two-runs-at-full-size.md), and not bytes. This page replaces what [threads.md](threads.md) says of each thread's own sockets.

**Method.** The slice's `router` part: one router of three threads at 3,500 writes a second, against sixty groups, on a quiet machine of 32 AMD EPYC cores, with `make quick`'s build.
Variants took turns inside a running cluster, for 2 s each, in three clusters. Cells list all three. The measured round trips were 1.3 to 1.6 and 3.3 to 3.9 ms. No run had a failure or a wrong answer.
The router's threads were 80 to 90% busy, so every time here is long. The commit "server: try connections that a router's threads share, and that hold messages" has all the variants and the script, and the next removes the losers. The script was written before the slice's `prepare_namespace` moved, so mend that call to run it.

## Sharing, and who does the system calls

Packets are those with data between the router and the nodes, both ways, for a write and its read. A hold of 50% is half of the round trip, and applies to plain reads, plain writes and their claims.

| At 1 ms | Packets | Move p50, ms | Update p50 | Router's µs a write | Its wake-ups, thousands a second |
|---|--:|--:|--:|--:|--:|
| A connection for each thread, as before | 20.6, 20.3, 20.2 | 26.4, 26.0, 25.2 | 10.1, 9.7, 9.6 | 720, 679, 669 | 4.0, 4.5, 5.1 |
| With a hold of 50% | 18.8, 19.3, 19.1 | 28.4, 28.5, 26.4 | 12.7, 12.5, 11.9 | 761, 765, 757 | 3.1, 3.4, 3.4 |
| **Shared; whichever thread finds them free** | 18.4, 18.6, 18.8 | 26.8, 28.3, 26.1 | 10.0, 10.2, 9.7 | 679, 706, 680 | 4.3, 4.9, 5.7 |
| **With a hold of 50% (ships)** | 15.5, 15.8, 16.0 | 26.8, 26.1, 26.9 | 12.1, 11.5, 11.6 | 711, 716, 702 | 4.1, 4.8, 5.0 |
| Shared; a fourth thread reads, with that hold | 15.7, 16.2, 15.9 | 31.0, 23.9, 26.0 | 12.5, 11.1, 11.7 | 759, 763, 775 | 11.7, 13.5, 13.0 |
| Shared; a fourth thread reads and sends, likewise | 15.1, 16.3, 15.6 | 30.5, 23.0, 23.4 | 12.7, 10.8, 11.1 | 753, 747, 763 | 10.1, 12.9, 12.7 |

| At 3 ms | | | | | |
|---|--:|--:|--:|--:|--:|
| A connection for each thread | 19.6, 19.6, 20.6 | 50.4, 47.1, 45.6 | 20.6, 19.3, 18.8 | 718, 695, 712 | 3.8, 4.3, 4.4 |
| With a hold of 50% | 17.2, 17.3, 16.8 | 49.2, 51.5, 45.1 | 25.5, 26.0, 24.3 | 782, 779, 740 | 2.5, 2.6, 3.7 |
| Of 100% | 14.8, 15.1, 15.0 | 47.4, 48.4, 45.1 | 29.7, 29.8, 28.8 | 749, 758, 733 | 3.0, 2.9, 3.7 |
| Shared | 18.0, 18.0, 18.3 | 50.7, 47.1, 46.3 | 20.4, 19.1, 18.8 | 717, 702, 701 | 3.7, 5.2, 5.1 |
| **With a hold of 50% (ships)** | 13.2, 13.3, 13.2 | 44.3, 46.3, 44.0 | 22.3, 22.3, 22.0 | 710, 727, 699 | 3.9, 3.9, 4.7 |
| A fourth thread reads and sends, with that hold | 12.7, 13.2, 13.0 | 45.1, 41.0, 39.4 | 22.4, 21.1, 20.9 | 768, 734, 745 | 11.0, 12.7, 13.3 |

**Sharing alone saves 9%, nearly all of it in replies,** since one entry's commit now answers all of a router's threads in one packet. **Its real gain is that holds then pay.** At 3 ms, threads with their own connections need
twice the hold to save less, and their updates take a third longer. Fewer and busier threads cannot do that here: this load fills three. At full size one thread did save packets, and a third of the routers then fell behind.

**A thread that owns the sockets lost narrowly.** It costs 6% more CPU and nearly three times the wake-ups, at any load. Its moves were 3 ms quicker in two runs of three, which we put down to its having a fourth core while three were nearly full.
Another thread for clients would use that core too; that was not measured. We did not build a plain lock around the sockets: threads spend a third of their time sending, so they would often sleep on it.

**Each thread keeps a link of its own, as a channel of the connection.** One link for the process would have changed what a primary infers from it: pinned snapshots, windows, and which thread is asked about its open transactions. With channels, neither core changed.
A node of 0.4.0 has none, and each thread then dials it alone. Two things are not as they were. A connection that ends takes up to four threads' links with it. And it cannot slow a node for one thread, so it is ended if one has left 256 MiB unread.
More than four threads do not share, since one of them at a time makes the system calls.

## What waits, and for how long

All of these share connections.

| Hold | Packets at 1 ms | Move p50 | Read p50 | Packets at 3 ms | Move p50 | Read p50 |
|---|--:|--:|--:|--:|--:|--:|
| None | 18.4, 18.6, 18.8 | 26.8, 28.3, 26.1 | 5.4, 5.5, 5.2 | 18.0, 18.0, 18.3 | 50.7, 47.1, 46.3 | 10.6, 10.0, 9.9 |
| 25% | | | | 14.9, 14.6, 15.3 | 46.1, 48.4, 45.3 | 11.1, 11.3, 10.9 |
| **50%** | 15.5, 15.8, 16.0 | 26.8, 26.1, 26.9 | 6.4, 6.1, 6.2 | 13.2, 13.3, 13.2 | 44.3, 46.3, 44.0 | 11.6, 11.8, 11.6 |
| 100% | 13.9, 13.8, 14.7 | 26.2, 25.2, 22.8 | 7.0, 6.7, 6.3 | 11.6, 11.2, 11.1 | 41.2, 42.2, 40.7 | 12.2, 12.5, 12.2 |
| 50%, for requests and no replies | 16.6, 16.5, 16.8 | 25.2, 26.1, 24.3 | 5.5, 5.4, 5.2 | | | |
| 50%, for transactions too | 14.2, 14.2, 14.2 | 35.1, 35.8, 34.0 | 6.4, 6.2, 6.2 | 11.0, 10.8, 10.9 | 57.6, 60.4, 57.3 | 11.5, 12.0, 11.5 |

**Holding everything costs a move a third more time, to save two packets.** So what a transaction waits for leaves at once, and takes the rest along. Moves then get no slower as the hold grows, and at 3 ms they get quicker, as the nodes have less to do.
Plain reads and updates pay instead: 15 to 18% at half a round trip, and up to 40% in the slice's `groups` part.

**A whole round trip saves two more packets, and is a setting, not the default.** Here a transaction's message ends most holds early. A load with no transactions would wait them out, and a read could take three round trips.
No hold is over 4 ms, so two do not exceed the extra transit that the gate takes for a full network.

**The round trip is the connection's own, without its holds.** TCP's estimate includes the wait for a reply that carries the acknowledgement, so a held reply would lengthen the next hold. Its minimum does not follow a network that fills.
A probe and its echo ride in packets that are leaving anyway, and each is stamped as it leaves.

**A connection cannot tell by itself that it is quiet.** We had meant it to. But the peak gives it 600 messages a second, and so does one client that waits for each answer, and would only be slowed. So holds begin when the router
as a whole sends 10,000 a second, a little under what filled a machine's network at full size. The router tells each node what to hold.

**Wrong guess: fewer packets did not make the router cheaper.** Its CPU is the same within 4%, and so are its wake-ups. We take it that full threads were already sharing out the cost of each turn, and that setting the timer uses up what the sends save.
At 3 ms the nodes' CPU fell by 6%.

## The finer timer

A timerfd ends holds on a grid of 250 µs. A node's loop also uses it for any deadline within 2 ms, and so for pacing entries.

**For pacing it gained nothing that we could see,** and neither did entries at a fixed gap, which a prototype had found worth 1.2 ms. These are a move's median, in ms, at round trips of 1.1 to 1.4 ms.

| | Five groups and twenty routers, with the busiest item | Two groups and one router, with even items |
|---|--:|--:|
| Epoll's millisecond | 25.0, 23.3, 22.9 | 21.9, 19.1, 23.6 |
| The timer (ships) | 24.6, 24.1, 24.2 | 21.9, 18.4, 22.1 |
| And an entry every 0.4 ms, to one secondary | 28.2, 27.8, 27.0 | 21.5, 21.5, 23.0 |
| Every 0.7 ms | 28.9, 29.2, 27.5 | |
| The timer, with holds of 50% | 28.5, 28.3, 28.2 | 18.8, 22.9, 18.4 |

Both columns are weak. The first ran in this order each time, while the busiest item fell further behind, so later rows met a longer backlog; that was our mistake. The second had ten cores, of which the host stole up to 2.7.
**So holds seemed to slow moves in the slice's `groups` part; [later runs](../measurements/gate-links-and-riders-together.md) found that they do not slow the median.** Its routers have five connections each to share a timer's wake-up, and holds cost them 15% more CPU there.
The timer stays, since holds need it in the same loop. The fixed gap does not.

## With riders

The figures above are from before riders. With them, and holds of 50%, twelve groups and one router at a fifth of the load have connections as dense. They took 14.4 packets at 1 ms in both of two samples, and 11.5 and 12.5 at 3 ms.
Members added 3.3 to 3.5 at 1 ms before riders, and were not counted at 3 ms. **That makes about 18 against a target of 19, and probably misses the target of 14 at 3 ms.** A hold of 100% saved two more before riders.
The sixty groups have not been run with both, nor a load that is flat out, where a hold would cost throughput.
