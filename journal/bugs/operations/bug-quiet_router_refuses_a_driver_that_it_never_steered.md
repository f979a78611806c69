# A quiet router refused a driver that it had never steered

*2027-01-09 · operations · fixed*

**Found by** an independent check of clients, 2027-01-09. No release had it.

**How it showed.** A second after SIGTERM, an idle application's `createIndex` failed with 91, though the other router was well.

**Cause.** The drain did not wait for a driver that streams, which was taken to see the exit. But the router refuses commands before it exits, and tells such a driver nothing.

**Fix.** A stream holds the drain for two of its heartbeats: its driver may need one to find its connection for timings closed, and one to open it. With the defaults that is the whole of the steering. Connections are no longer matched by their descriptions.

**Rejected.** Failing the streams once the router is quiet. A transaction or a cursor that began just before would be pinned to a router that its driver has forgotten.

**Cost.** A router with any driver connected takes 13 s to stop, where an idle one took one.

**Test.** `a_driver_that_streams_is_steered_for_two_of_its_heartbeats` (wire), and the script.
