# What a quiet read pays for

*2027-01-08 · queries · current*

**Problem.** Once [the planner](planner-and-scans.md) had its plans, 76 kinds of read still took 1.08 times MongoDB's time, with one group on an idle machine. Profiles were flat: the loss was in round trips and idle cores.

Together the changes below brought that to 0.70, or 0.81 against MongoDB's earlier run. Work on the primary's thread and its allocator landed in between, and has a share in that.
No change was timed alone. Each row has kinds that it should touch most: one run of `make quick`'s build on 50,000 shipments, in ms.

| Change | Kinds | Before | After | MongoDB |
|---|---|--:|--:|--:|
| The router asks a backup to confirm the primary, beside the read | `by_id`; `count_estimated` | 0.65; 0.54 | 0.45; 0.43 | 0.34 to 0.43; 0.28 to 0.39 |
| A first page shrinks with the load, not after any request | `page_by_id`; `by_100_ids` | 2.0; 2.2 | 0.98; 1.2 | 0.71 to 0.86; 2.8 to 3.5 |
| Eight parts in place of four, and a shared lock on the cache | `scan_equality`; `group_few` | 42; 52 | 16; 28 | 37; 626 to 935 |
| Splitting from 2,000 documents, after 63 rows | `count_range`; `group_by_day` | 6.7; 29 | 4.0; 11 | 2.6 to 4.3; 120 |
| Splitting scans that send small documents, in longer pages | `export_projected` | 172 | 57 | 53 to 76 |
| Names are listed without decoding their entries | `list_collections` | 7.2 | 1.7 | 0.85 |

**Who confirms.** A lease would need no message at all, but rests on clocks, and no promise here may. A router that always asked a backup would add a message to every read of the main job, whose checks
now travel with its entries. So it asks only while it has no write, and under eight reads, in flight. That was judged on paper. A backup that is late or differs costs a second read, and a second without asking.

**A page of several values.** A global index already bounded one value's sorted page, at any number of groups. An `$in` of a few is now cut off at one place in each value. The first draft allowed a sort
that names the first field, for which no one place will do; that was noticed on reading the planner. A page that fixes no value still asks every group, since entries are hashed by it.

**What failed.** A seventh of `export`'s profile is the router's page faults, but telling the allocator never to give memory back gained nothing beyond the noise.

**What is left.**

| Kind | Over MongoDB | Cause |
|---|--:|---|
| `wildcard_page` | 17 | The planner takes no order from a special index, so every match is sorted. This grows with the data |
| `sample` | 4.7 | Each pick bisects the store's estimates, and steps over 128 rows on average |
| Views | 1.4 to 2.5 | The catalog is read before the collection, and again after it |
| `export`, `covered` | 2.4, 1.8 | The group, the router and the client take turns, since no page is read ahead |
| `graph_down`, `lookup_many` | 2.3, 1.8 | A round of probes, and then a round trip for each level or batch |
