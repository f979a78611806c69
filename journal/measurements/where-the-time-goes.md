# Where the time goes at full size

*2027-01-10 · performance · record*

## The questions

One machine cannot answer these, since a packet on loopback is nearly free and no machine there is slower than another.

1. What rate does 35824320 hold on sixty groups, and where does the time go at that rate and at the peak?
2. An earlier run saw a bare round trip grow fivefold with the load, and counted no packets. Do packets saturate the network, or bytes, or neither?
3. What are denser links worth: how do one, three and six threads in each router compare?
