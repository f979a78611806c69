# Statistics by query shape

*2027-01-08 · operations · current*

**Problem.** The slow log gave a shape and a time, but not why a query was slow or whose it was. It kept the first 20 lines of a second, and a query that took 20 ms a million times was not in it at all.
The budget for better was 2% of a router's CPU under the main job.

**Design.** Every reply carries an `Effort`: a few bytes with the keys and documents examined, the waits for locks, and the access path. The router adds them up for the command, and once a turn puts its finished commands in a table of that thread's own.
A known shape allocates nothing: its text goes into a reused buffer, and is hashed.

Keeping the statistics in primaries was weighed, and not built. They do not know the user, the latency or the groups asked, and their one deciding thread is the scarce one. Sampling would miss the report that runs once a night.
For that report's sake too, a full table drops its cheapest quarter, and not its least recent shape.

**Cost.** The share of a router's samples in the new code, by `perf` over 6 s of the main job at 5,000 writes/s on five groups. It is the `quick` build, without LTO, on a heavily shared machine: one run each, of about 14,000 samples, so ±0.1 at best.

| Step | In all | Of that, taking the shape |
|---|--:|--:|
| The shape as a string key, taken when the command has ended | about 2.4% | 1.4% |
| With our own BSON iterators, and no reference to the route for one `_id` | about 2.9% | 1.6% |
| Instead: a hash, taken as the message arrives | about 2.2% | 1.1% |
| Both | 2.3% | 1.3% |
| Both, from the fields that dispatch has already found | **1.9%** | 0.7% |

Passing a finished command to the meter takes 0.6% more. That was there before, but has grown, and the two were not told apart. So the whole is at the budget, and not safely under it.

**Wrong guess.** `bson`'s iterators were high in the profile, and replacing them gained nothing that could be measured, twice. They were only the first to touch a message that had left the processor's cache. Touching it earlier, and only once, is what helped.
