# A closing router attracted new clients

*2027-01-09 · operations · fixed*

**Found by** an independent check of clients, 2027-01-09. No release had it.

**How it showed.** Half of the programs that started in a drain's last two seconds chose that router, and failed with 91.

**Cause.** A closing router delayed no handshake, so that the pool of a client whose commands it held could grow.

**Fix.** It spares a handshake only if that may be a pool's, and only once it has held a command.

**Left.** Without logins, a new driver other than PyMongo can still choose a router that is holding another client's commands.

**Test.** `a_closing_router_seems_slow_to_a_new_driver_unless_it_may_be_a_held_ones_pool` (wire), and the script.
