# TLS, and what it costs

*2027-01-04 · security · current*

**TLS sits inside the stream type**, between its buffers and its socket, so the event loops do not know of it. A turn's
messages for one node are still one write, and so mostly one record. rustls runs on aws-lc: its `ring` provider was tried
first, and is deprecated. That adds a C library to the build.

**Members are known by a name that only their certificates hold**, not by their addresses. A replaced machine, a host
name and a loopback address then all work alike, and Prometheus can have a certificate from the same authority that
cannot join a link. The price: a certificate says "a member", not which.

**`cluster up --set auth=true` also gives links mutual TLS.** A login on the router's port is worth little while any
local process can speak to a node. A shared key in the greeting would have cost nothing after it, but would have been a
second mechanism, and one that protects only the first message.

## The cost

`benchmarks/security.py cost`, with five groups and the load generator on one 8-core virtual machine, at commit
`1dec714`. "Before" is that commit with authentication, signed times, TLS and the limits on clients reverted. The figures
are writes per CPU-second of all servers, and no run had a failure.

| | Alternately, flat out, 15 s | Median | All at once, 700 writes/s each, 40 s | Mean |
|---|---|---|---|---|
| Before | 2,271; 2,207; 2,917 | 2,271 | 910; 922; 895 | 909 |
| Both off | 1,940; 2,246; 2,580 | 2,246 | 891; 947; 896 | 911 |
| TLS on links alone | 2,173; 2,131; 2,527 | 2,173 | 886; 885; 838 | 870 |
| `auth=true`, with those links | 2,169; 2,168; 2,117 | 2,168 | 845; 907; 899 | 884 |
| `tls=true` | 1,946; 2,154; 1,988 | 1,988 | 890; 893; 898 | 894 |
| Both on | 1,698; 2,597; 1,950 | 1,950 | 885; 882; 881 | 883 |

The machine's speed wandered by a third during the alternating runs, more than any effect, and "both off" lost two of its
three rounds to "before" by over 10%. So all six were then run at the same time, to share that noise. That rate batches
little, which makes every figure low.

With both off, no cost shows: 1% by the medians, and none side by side, where runs differ by about 3%. Authentication
shows none beyond its links' TLS. TLS on everything costs about 3% side by side and 11 to 13% flat out, where the load
generator's own encryption competes for the same eight cores; the second figure is within that machine's noise.
