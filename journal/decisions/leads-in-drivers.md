# Leads about drivers, and what came of them

*2027-01-09 · operations · current*

Each had been read or seen once by an independent check. The times are from one run on a busy machine, beside MongoDB 8.

| Lead | Verdict |
|---|---|
| Behind a load balancer, a restart fails `updateMany` | True, and with any lone router. Fixed: a write that is refused unrun is labelled `RetryableError`. `test_a_closing_router_has_its_only_clients_repeat_what_it_held` |
| `pace_inquiry` may refuse a repeated commit with no label | True, by reading. Fixed with [the classes of errors](error-classes.md) |
| `changeSettings` in a transaction outlives its abort | [Fixed already](../bugs/transactions/bug-aborted_transaction_stops_the_balancer.md) |
| One bad collation refuses an unordered batch | [Fixed already](../bugs/queries/bug-bad_collation_refuses_a_whole_batch.md) |
| Expiry rests after `RequestStoppedPrimary` | [Fixed already](../bugs/sharding/bug-drain_rests_a_day_after_one_kill.md): one such failure rests a minute, as the manual says |
| A list of 300,000 ObjectIds deposes primaries | Not reproduced in one try: a `find` and an `updateOne` left the term as it was |
| A long `$in` is planned again for each page | That `find` took 5.2 s against 0.4 s. The answer is right, so it is left for work on speed |
| `$unwind` is quadratic beside a large field | 1.1 s for 20,000 items beside 1 MB, against none. Left for work on speed |
| 300 `arrayFilters` on 3,000 items get 146 | True; 100 pass. It is [the stated limit](../../docs/reference/limits.md) on work for one document, and changes nothing |
| A replacement that changes nothing has `nModified: 1`, and no event | True. The count is MongoDB's. MongoDB also makes an event, but a consumer's copy is right without it |
| `explain` of `$changeStream` gets 40602 | True. MongoDB answers, so it now gets 238, as a feature that is missing |
| A deletion's entries may follow the dearer geometry | Not tried. It concerns only cost |
