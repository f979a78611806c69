# `$merge` applied its results out of order

*2027-01-09 · queries · fixed*

Found by the independent check of public reports, 2027-01-09.

An older result overwrote a newer one, or a valid merge failed part way. A sharded, caseless target could get both `oslo` and `OSLO`.

**Cause.** A batch ran as updates, and then as inserts of what had not matched. Duplicate keys went round again, after later results.

**Fix.** Each result is one upsert, which carries the document that it is to insert, and a group runs them in order. A pipeline that may change a shard key goes to one group at a time.
A primary of 0.3.0 would ignore that document, so until `SUPPLIED_UPSERTS` opens, each result is an update and then an insert, one result at a time.

**Rejected, by reading.** Guessing which results match, and sending one ordered batch of updates and inserts, needs no gate. But an update that matches nothing does not stop a batch, so a wrong guess would reorder them again.

**Cost.** A result travels twice, yet 40,000 small new ones took 1.2 s before and after. With the gate shut, another merge of as many took about 130 s, on a busy machine.

**Tests.** `tests/test_merge_order.py`.
