"""After a vouching for the catalog, a user holds `root`, which they had neither on the vouched disk nor when the catalog was lost.

A clerk who may only read is lent `root` through one router, and it is revoked through the other. That second router is later restarted, as
in any deploy, or because it shared a machine with the catalog. The catalog is then vouched for on disks from before the loan. Those disks
are right about the clerk, so an operator has nothing to repeat. But the first router writes the loan into the catalog, and the clerk is
`root` on every router, for good. Release 0.5.0 leaves the clerk a reader. A password that was set and then replaced comes back likewise.

Promises broken: docs/operate/security.md, "A user cannot go beyond their roles", and docs/operate/disasters.md, by which routers repeat
"the drops and revocations that they have seen". Nothing says that they repeat grants, least of all ones that have been revoked.

Cause: `replace_principal` in crates/router/src/access/users.rs notes every revision that its router writes. A router follows only the users
that have logged in through it, so that note is never brought up to date. `give_revocations_back` in revocations.rs then stores the whole
remembered document, with what it adds as well as what it takes away.

CONTROL=1 leaves the second router running.
"""
import os
import time

from _cluster import require, run
from _logins import GuardedCluster, attempt
from _members import kill
from _vouching import CatalogImages

ROOT = [{"role": "root", "db": "admin"}]


def succeeds(action):
    require(lambda: not isinstance(attempt(action), Exception), "a command to succeed")


def finding():
    with GuardedCluster(cache_mib=64) as cluster:
        cluster.root.payroll.salaries.insert_one({"_id": "Kari"})
        cluster.user("clerk", "read@freight")

        def reads_salaries():
            with cluster.login("clerk", router=1, seconds=5) as clerk:
                return isinstance(attempt(clerk.payroll.salaries.find_one), dict)

        images = CatalogImages(cluster)
        succeeds(lambda: cluster.root.admin.command("grantRolesToUser", "clerk", roles=ROOT))
        with cluster.login("admin", router=1) as other:
            succeeds(lambda: other.admin.command("revokeRolesFromUser", "clerk", roles=ROOT))
        assert not reads_salaries()
        if not os.environ.get("CONTROL"):
            second = cluster.routers()[1]
            kill(cluster, second)
            cluster.cli("start", second["name"])
        images.vouch()
        succeeds(lambda: cluster.root.admin.command("usersInfo", "clerk"))
        time.sleep(4)
        roles = [it["role"] for it in cluster.root.admin.command("usersInfo", "clerk")["users"][0]["roles"]]
        reads = reads_salaries()
    return reads or "root" in roles, f"the clerk had only `read` on the disk and before the vouching, now has {roles}, and {'can' if reads else 'cannot'} read the salaries"


run(finding)
