# A write in a transaction finished an unrelated pipeline

*2027-01-09 · queries · fixed*

**Found by** the independent check of clients, 2027-01-09. No release had it.

**How it showed.** A transaction took the first results of a long `$lookup`, and inserted into a third collection. The insert ran the whole join first, and the transaction failed after a minute. 0.3.0 took 10 ms.

**Cause.** 9bb76267 has a write read ahead every cursor that could see it. It took any running pipeline for one, since a pipeline may join any collection.

**Fix.** A running pipeline keeps the names that it reads, with views resolved, and only a write to one of those finishes it. The changelog now names what is left of the break.

**Cost.** A list of names for each open pipeline.

**Test.** The script. `test_a_transactions_pipeline_shows_no_later_write_to_a_collection_that_it_joins_through_a_view` guards the other side, and passed before too.
