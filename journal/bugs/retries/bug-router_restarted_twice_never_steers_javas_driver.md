# A router that was restarted twice never steered Java's driver

*2027-01-09 · retries · fixed*

**Found by** an independent check of clients, 2027-01-09. No release had it.

**How it showed.** Without logins, the driver chose the router for its whole second drain, and then got 91.

**Cause.** Its only timing was the handshake of a new connection, which took 50 ms and counted for a fifth. It takes 15 ms to steer a driver.

**Fix.** That handshake takes 250 ms again, as in 0.3.0. Node's keeps 50 ms, since it repeats its latest timing until that counts in full.

**What failed.** With 150 ms the script showed in two runs of nine, at a load of 80 on 32 cores. In one that was traced, the driver put the sound router at 41 ms and the leaving one at 30. With 250 ms it showed in none of five, but a sound router that seems over 35 ms slower would still defeat it. So the script is marked `timing`.

**Cost.** Without logins, a `timeoutMS` under 250 can fail on a new connection to a draining router, except in PyMongo and Node.

**Test.** `a_router_that_is_leaving_seems_slow_to_a_new_driver_but_not_to_its_pool` (wire), and the script.
