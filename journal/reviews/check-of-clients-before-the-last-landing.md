# Checking four drivers through restarts, and against release 0.3.0

*2027-01-09 · operations · record*

An independent check of 2db754cf, on real processes, for about an hour. It compared that build with 0.3.0 and MongoDB 8, through PyMongo and the Node, Java and Go drivers.
The machine's load average was 50 to 100. The kinds are model-labelled. The causes, and the commits named, come from reading and not from bisecting. It found no lost data.

## Finds

Each script showed its bug at least twice, and its control said OK. Each was also run on 0.3.0.

| Script | Kind | Regression since 0.3.0 |
|---|---|---|
| `views_reader_misses_the_series_that_its_owner_finds` | Wrong answer, if a `metaField`'s names are given out of order | efb7737d |
| `short_outage_ends_a_polling_drivers_stream` | Other. A load-balanced driver's ends too | 3bbd16e9 |
| `arrays_of_four_thousand_ids_fail_under_a_spanish_collation` | Other, in plain use. A variation of a fixed bug | Yes |
| `write_in_a_transaction_finishes_an_unrelated_pipeline` | Other, in plain use | 9bb76267 |
| `closing_router_attracts_new_clients` | Other, in a rolling restart. A variation of a fixed bug | c72f1a38 |
| `quiet_router_refuses_a_driver_that_it_never_steered` | Other, in a rolling restart | 63e7987c |
| `router_restarted_twice_never_steers_javas_driver` | Other, in a rolling restart | e9dc8b0f |
| `second_router_of_a_rolling_restart_fails_a_polling_driver` | Other, in a rolling restart | No |
| `cut_off_router_fails_nodes_transactions` | Other, after a pause of 4 s | No |
| `cut_off_routers_handshake_fails_javas_transactions` | Other, with polling. A single pause showed it 3 times in 5, and once in 4 on 0.3.0 | No |

The four in a rolling restart end alike. A driver has not been steered away, and the closing router refuses a command that no driver retries: `createIndexes`, `$merge` or `runCommand`.
With one router, or a load balancer, those commands fail in most restarts, and the manual names only `updateMany`.

## What held

- **Four drivers under load.** Each ran twelve kinds of request and a change stream. The checker bounded every counter by the acknowledged and the unanswered writes, compared each transaction's four documents, and matched events with inserts.
  Twelve runs covered restarts, kills and pauses, with and without logins, polling, `replica_set` and a load balancer. No counter was out of bounds, no transaction was partial, and no event came twice. No stream that stayed open missed one.
  Those bounds cannot show a write that was applied twice if another of its kind failed.
- **A rolling upgrade with logins** went forward, back, forward and through `finalize`, with no error in about 55,000 requests.
- **Mixed builds.** About 2,400 random commands went to old and new routers, over old and mixed nodes. In the differences that were read, three for each family, the mixed clusters had only 0.3.0's own bugs, or this build's sorted series.
- **Definitions after an upgrade.** Repeating 27 commands that had made collections, indexes and shard keys on 0.3.0 changed no answer. About 2,300 shapes that 0.3.0 had indexed gave the same matches by index and by scan, and passed `validate`.
- **Streams' filters.** About 4,300 random filters, with lookups, images, collations and logins, agreed with the same filters over unfiltered events.
- **MongoDB agreed** on 325 searches of random shapes, on `$merge` and `$out` in a snapshot session, and on about 35 calls of Java's interface. Java decoded every kind of event that was made.
- **`$merge`** kept the order of up to 40,000 results beside locks, moves and killed primaries, and of 300 with a global index or a collation. It took documents of 16 MiB.
- **Roles.** About 45 commands under 23 roles were compared with 0.3.0. Beyond the first find, they differed only as the changelog says. Arithmetic on long arrays of decimals, and large polygons, showed no new refusal.

## Runs that failed or could not tell

- The machine's disk filled during one run behind a load balancer, which was repeated. Two earlier ones failed by the check's own mistake in an address.
- The first run of the filters differed under a collation. It did not once the check sent the command itself, so PyMongo's `watch` probably leaves the collation out.
- Two runs of the roles timed out, since the check's largest role had not been made. A comparison of very wide documents with MongoDB timed out, and the cause was not found.
- With `timeoutMS`, three drivers' streams ended at their limit in an outage. The check did not read on.

## Leads

- Java's polling driver once failed in a second rolling restart. That was not repeated.
- A pause of all the nodes ends a tailable cursor, as on 0.3.0.
- In a sorted time series, a TTL index whose partial filter has unsorted names expires nothing, and `min` and `max` with such names find nothing.
- `$meta` beneath a `$let` that rebinds `CURRENT` gives `[]`, where MongoDB gives the score. `$meta` in `$merge`'s `let` gets error 40218. Both are so in 0.3.0.
- A time series' `create` event has the `nsType` `collection`, and an `idIndex`. `$indexStats` lists an index on its `_id`.
- Not tried: the frameworks themselves, TLS, a cut of one router alone, and Kafka's and Debezium's connectors.
