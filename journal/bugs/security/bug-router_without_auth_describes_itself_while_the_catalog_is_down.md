# A router without `auth` described itself while the catalog was down

*2027-01-10 · security · fixed*

**Found by** an independent check of routers.

**How it showed.** A router that was started without `auth=true` while the catalog was down answered `getLog`, `currentOp`, `clusterStatus` and `serverStatus` for anyone, and its console too.

**Cause.** It learnt that the cluster has logins only by its first use of the catalog, which those commands never make.

**Fix.** A router that has `secrets_dir` holds every command but a handshake, a write or a commit until it has looked, and fails it after 5 s. Writes and commits wait for the catalog anyway, with their own labels.

| Option | Verdict |
|---|---|
| Every router without `auth` waits | It would blind the operator of an open cluster in just this outage. Without `secrets_dir`, the nodes themselves ask for nothing, so it would protect nothing. |
| Hold only the commands that describe | Each new one would have to be remembered. |
| Fail at once | In a cluster with TLS and no logins, a router's first clients would race its first look. |

**Cost.** In a cluster with TLS and no logins, a router that starts during the catalog's outage cannot give the cluster's status. Its `/status` and `/metrics` still answer.

**Test.** [The script](../../../tests/bugs/security/router_without_auth_describes_itself_while_the_catalog_is_down.py), which showed the bug until this fix.
