# A short outage ended the stream of a busy client

*2027-01-10 · operations · fixed*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** A pause of 4 s in all nodes ended a Go client's change stream for good, if it had more workers than connections.

**Cause.** The router failed the `getMore`, and then `hello`. The driver's one resumption was waiting for a connection when its pool was cleared.

**Fix.** A router [keeps its clients if no other is better](../../decisions/leaving-drivers-their-pools.md), and never fails a driver's `hello`. The stream gives empty batches meanwhile.

**Tests.** [The script](../../../tests/bugs/operations/short_outage_ends_the_stream_of_a_busy_client.py), and `a_router_that_is_cut_off_keeps_its_clients_for_a_while_if_no_other_is_better` (wire).
