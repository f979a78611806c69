# `cluster remove-group` drained another cluster's group

*2027-01-05 · sharding · fixed*

**How it showed.** Two clusters had been made on one port. With the first stopped and the second running, `remove-group --dir` of the
first removed the second's group, struck its own from `cluster.toml`, and said that its data might be deleted.

**Cause.** The launcher trusted whatever router listened on its port.

**Fix.** `serverStatus` gives the router's cluster name, which the launcher draws at random. Every connection that the launcher makes to a
router asks for it before any other command, and is refused if it is not the directory's (`waybill/src/cluster/register.rs`).

**Test.** `test_the_launcher_leaves_another_cluster_on_its_port_alone`, in `tests/test_identity.py`.

**Cost.** One more field in `serverStatus`, and one more command on each of the launcher's connections.

**An independent check** ran the script and read the fix, and found nothing. It staged nothing else.
