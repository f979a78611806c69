# Boxing the rare variants of requests and replies

*2027-01-08 · speed · current*

**Problem.** Routers take a quarter to nearly half of a write's CPU. In a release build's profile on a shared machine, 41% of that was the kernel. The largest function was `memmove`, at 7.5%, and none of ours had over 4.4%.

A preloaded library counted the copies of 128 bytes or more, by caller. For a write and its read, a router copied 281 KB, and the last release 319. Documents were about a twentieth of that.
About half was requests and replies being moved, alone or inside other values. A request took 712 bytes because of `Install`, and a reply 320 because of `Placement`. The main job sends neither.

**Chosen.** Both are boxed, which leaves the encoding as it was. The next largest variants have 352 and 184 bytes, and a constant assertion keeps both types near that.

In `make quick`'s build the copies fell from 667 KB a write to 546. **The CPU was not timed apart.** By that profile it is 1 to 2% of a router's, which the hosts' noise would hide.

**A wrong turn.** The first count was of `make quick`'s build, and blamed nested futures, each copied twice. A release build drops most of those copies. Count in the build that ships.

Not tried: boxing `Read` and `Write` too, which costs an allocation each, and shrinking the 9 KB future of `find`, which is still copied three times.
