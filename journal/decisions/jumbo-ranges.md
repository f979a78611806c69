# A jumbo range is a value that the balancer has weighed

*2027-01-10 · sharding · current*

**The problem.** One customer with 30% of a collection cannot be split, and nothing said so unless it also left its group far from even.
That one case was already stored in the collection's entry, so that `add-group --wait` could end. Three large customers, one in each group, went unnamed, and so did any that was small and busy. `config.chunks` never had `jumbo`.

**Chosen.** The entry lists up to 16 values for each reason, beside the groups that the balancer has given up on. There is no new row. The mark is on the value and not on a range, and each report looks up the value's range and group.
So splits and moves need not carry it. A mark counts only while it has as many fields as the shard key. Refining a key adds fields, so every mark ends with that one write, even if the balancer is stopped.
The same count makes the balancer forget that it could find no cut, and what it had measured. Without that, it would leave a refined collection alone until its size had changed by a sixteenth.

| Reason | How it is found | Cost |
|---|---|---|
| `large` | The survey for splitting names suspects. Each is then weighed alone, since 4,096 samples of a group of 50 GB give only five to 64 MiB | It reads the listing of 64 MiB for each value, and rests 50 times as long as that took |
| `busy` | Once a group has been busy for `busy_for_s`, its primary samples the keys of 256 requests over two seconds | One new request, behind `JUMBO_KEYS`. Otherwise each request looks at an empty list |
| `uneven` | As before | None |

**Not built, and so not measured.**

- *Working it out for each report.* That stores nothing, but `sh.status()` and the console would survey every group.
- *Calling a busy group's largest value busy.* That needs no message, but names the wrong customer whenever the busy one is small, as the main job's hub is.
- *Sampling in the balancer's router.* It sees no requests if applications use the other routers.
- *Weighing values under a hashed key.* Such ranges are never split, so no survey runs there, and four of the main job's five collections would gain one. A large value there is named only if it is `uneven` or `busy`.

**Limits.** A hashed value is named by its hash. Requests that give several values, or none, count for no value. An election resets a group's rates, so a `busy` mark can end then, and return after `busy_for_s`.

[`tests/test_jumbo.py`](../../tests/test_jumbo.py) finds a large value and a busy one through every report, and sees each mark end.
