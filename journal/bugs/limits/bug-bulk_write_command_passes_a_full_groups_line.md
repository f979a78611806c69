# `bulkWrite` passed a full group's line

*2027-01-10 · limits · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** Beside 2,000 writers that used `MongoClient.bulkWrite`, another client's reads took 15 s and its transactions 28. With `update`, they took under a second.

**Cause.** The gate found a command's groups from its database and its first field, which for `bulkWrite` are `admin` and 1. A command with no cached route was taken to need no group. So were reads of a view.

**Fix.** A `bulkWrite` goes by its first write, as any batch does. A command whose route is not known may need any group, and waits for one that is full. The script's reads then took 0.9 s and its transactions 0.3, at a load of 80.

**Its cost.** A crowd that reads a view, or a collection that does not exist, waits for a full group which it may not use. A few such commands still pass by the reserve.
A batch whose first write goes elsewhere still passes the line of a group that its later writes need.

**Tests.** `commands_whose_groups_are_not_known_wait_for_a_full_group`, in `crates/router/tests/router/backlogs.rs`, and the one in `crates/wire/src/gate.rs`.
