# `secondary` finds no server with `replica_set`

*2027-01-09 · backups · open*

**Found by** an independent check of clients, 2027-01-09. It is still open.

**How it shows.** Through a router that poses as a replica set, a read with the preference `secondary` is never sent. MongoDB 8 with one member does the same, as was checked.

**Cause.** A driver gives each address one role, and sends such a read only to a secondary. The router has one address, which must be the primary's.

**No fix at one address.** These were weighed, and none was built.

- *Listing a second name for the same port.* The router cannot tell by which name it was dialled, so it could not give the two different roles.
- *Listing the other routers.* They answer as routers, so drivers drop them. If they posed too, their own clients would drop them.
- *A second port, which the router picks.* This would work. But an upgrade would then open the database on a port that no operator has been asked about, past any firewall that names the first.
- *A second port in the setting.* This is safe, and is the way to go. It is a new feature, and mends nothing for a router that is set up as today.

Until then the manual says to use `secondaryPreferred`, which runs on the backups all the same.

**Test.** [The script](../../../tests/bugs/backups/report_on_a_backup_finds_no_server_with_replica_set.py), as an expected failure.
