# A router without `auth` refuses to serve in a cluster that has logins

*2027-01-10 · security · current*

**The problem.** The manual said to give `auth=true` to *every* router. A review pointed out that this warning stood for a leak: one that lacked it served everyone, and nothing said so. [A script](../../tests/bugs/security/router_without_auth_serves_everyone.py) reads a document that way.

**The design** (`router/routing/logins.rs`). A router with `auth` makes a record in the catalog. One without it reads that before anything else there, and twice a second afterwards. Once it has found the record it fails every command with error 13, and `/ready` too.
It fails `hello` as well, so drivers use the other routers, and one that has no other shows the reason.

| Option | Verdict |
|---|---|
| Require logins if there are any users | Users are made before logins are turned on, and a restore brings them into open clusters. |
| Such a router enforces logins itself | It serves more, but hides a router whose other settings, such as `tls`, were probably lost too. |
| It exits | A supervisor would restart it for ever, and clients would see no reason. |
| Only routers with `secrets_dir` look | It would spare open clusters two reads a second. We meant to, until we saw that `auth` works without that setting. |
| Each command waits for the first look | Its errors would need each command's labels while the catalog is down. The look is made by the router's first use of the catalog instead, which no command can get data without. |
| A command removes the record | It races with every router that still has `auth`, and a vouched catalog could bring back either state. It also needs a login. |
| **The record stays, and a router can be told to ignore it** | Chosen: `insecure_without_logins`. Whoever can start a router with the cluster's certificates could read the data already. |

| Case | What happens |
|---|---|
| A new cluster | The record is made at the first router's start, before any group is added. |
| Logins are turned on | Routers without them stop within a second of the first that has them. One that is cut off from the catalog stops when it reaches it again. |
| An upgrade from format 31 | The record waits for `finalize`, so going back leaves nothing behind. |
| The catalog is down | A new router knows no data group, so it can serve no data. If it has `secrets_dir`, it describes nothing either. A running one goes on as it was. |
| The catalog is vouched for, or formed again | Routers with `auth` make the record again. One that has refused goes on refusing. |
| A restore | Backups do not hold the record. The target cluster keeps its own. |
| `cluster up --set auth=false` | It changes every router at once, so it adds the setting itself, and takes it away when `auth` returns. |
| Every password is lost | `__operator` logs in, as before. |

**Cost.** Two small reads of the catalog a second for each router.
