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

**What was left.**

| Kind | Over MongoDB | Cause |
|---|--:|---|
| `wildcard_page` | 17 | The planner takes no order from a special index, so every match is sorted. This grows with the data |
| `sample` | 4.7 | Each pick bisects the store's estimates, and steps over 128 rows on average |
| Views | 1.4 to 2.5 | The catalog is read before the collection, and again after it |
| `export`, `covered` | 2.4, 1.8 | The group, the router and the client take turns, since no page is read ahead |
| `graph_down`, `lookup_many` | 2.3, 1.8 | A round of probes, and then a round trip for each level or batch |

**Measured again at `70832af7`.** A wildcard index now gives its order, and [`$sample` was corrected](../reviews/reads-beside-zones-and-folds.md). The other causes above are as they were, so a change in their ratios is noise, or comes from elsewhere.
One run of each system had the same build profile and data, on 16 cores of a shared machine at a load of 4 to 7. Every answer agreed.

The mean was 0.62 for the same 76 kinds, 0.60 for all 104 kinds of read, and 0.62 with the 31 that write. **The target of no kind above 1.5 is missed.** These are the reads above it, and the wildcard page, in ms:

| Kind | Waybill | MongoDB | Ratio |
|---|--:|--:|--:|
| `sample` | 1.94 | 0.456 | 4.26 |
| `list_collections` | 2.17 | 0.782 | 2.77 |
| `tpcc_stock_level` | 165 | 71.5 | 2.31 |
| `graph_down` | 2.55 | 1.29 | 1.97 |
| `export` | 301 | 167 | 1.80 |
| `list_indexes` | 0.352 | 0.198 | 1.78 |
| `page_common_filter` | 1.97 | 1.14 | 1.73 |
| `ycsb_c` | 123 | 74.6 | 1.65 |
| `count_estimated` | 0.325 | 0.198 | 1.64 |
| `array_value_and_range` | 4.15 | 2.62 | 1.59 |
| `view_by_renamed_field` | 0.919 | 0.598 | 1.54 |
| `wildcard_page` | 0.442 | 0.564 | 0.78 |

Four that write are above it too: `ycsb_e` 1.99, `geo_insert` 1.71, `tpcc_new_order` 1.54 and `collated_insert` 1.52.
