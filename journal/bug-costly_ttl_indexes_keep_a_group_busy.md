# Costly TTL indexes in many databases keep a group busy (open)

**How it shows.** With one TTL index whose partial filter is costly in each of 40 databases, another database's writes waited for 20.7 s, with their owner gone.
An independent check of [the fix for routers](bug-costly_ttl_indexes_freeze_every_router.md) found it.

**Cause.** Each pass sends the filter as part of its query, and the primary parses it afresh. Passes take turns only within one database and one router.

**No fix has been tried yet.** Turns across databases would let one outage or backlog delay everyone's expiry. A pass could name its index instead, whose filter the primary has compiled.

**Test.** The script, which is expected to fail.
