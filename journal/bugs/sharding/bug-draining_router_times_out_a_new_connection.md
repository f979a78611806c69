# A draining router timed out a new connection

*2027-01-09 · sharding · fixed*

**Found by** an independent check of clients, 2027-01-09.

**How it showed.** With `timeoutMS=200`, each request that needed a new connection failed until the driver had been steered away.

**Cause.** Every first `hello` took 250 ms, since a new driver goes by its monitor's first. That held up pools' connections too.

**Fix.** A handshake that cannot be a monitor's is not delayed: one that begins a login, is load-balanced, or is PyMongo's and offers compression. One that must be a monitor's still takes 250 ms.
That leaves other drivers without logins, whose two kinds are alike. They take 50 ms, which is 35 ms more than a driver needs to prefer another router. A `timeoutMS` below that can still fail there.

**Rejected.** Answering at once, and failing the next `hello` if the connection proves to be a monitor's. That clears the pool under running requests, and a polling monitor shows itself only after ten seconds.

**Test.** `a_router_that_is_leaving_seems_slow_to_a_new_driver_but_not_to_its_pool` (wire), and [the script](../../../tests/bugs/sharding/draining_router_times_out_a_new_connection.py).
