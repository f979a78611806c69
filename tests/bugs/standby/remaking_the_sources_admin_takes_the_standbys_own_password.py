"""Dropping `admin` on the source and making it again replaces the standby's own `admin`, whose password then no longer works there.

Each cluster was formed with its own `admin`. A provisioning tool renews the source's by `dropUser` and `createUser`. The standby's operators are
locked out of theirs, with no warning, and learn it when they come to promote. The source's new password opens the standby instead. Release
0.5.0 never touched a standby's own users.

Promise: "If the source has one of the same name, such as `admin`, only its password stays the standby's" (docs/operate/standby.md), and in
0.5.0's manual, "Users that it has already, such as `admin`, keep their own passwords". Neither the manual nor the changelog has an exception.

Cause: `is_obsolete` in crates/backup/src/backup/standby/users.rs drops an own user whose namesake has another identity, and `disowned` then
gives it the source's credentials for good.

CONTROL=1 renews it by `updateUser`.
"""
import os

import pymongo
from _cluster import run
from _logins import attempt
from _operate_standby import pair


def finding():
    with pair() as both:
        source, standby = both.source, both.standby
        source.root = source.user("provisioner", "root@admin")
        standby.root = standby.user("watcher", "root@admin")
        both.follow()
        both.catch_up()
        if os.environ.get("CONTROL") == "1":
            source.root.admin.command("updateUser", "admin", pwd="the-sources-new-one")
        else:
            source.root.admin.command("dropUser", "admin")
            source.root.admin.command("createUser", "admin", pwd="the-sources-new-one", roles=["root"])
        both.catch_up()
        other = pymongo.MongoClient(standby.address_of("admin:the-sources-new-one"))
        own, sources = (not isinstance(attempt(client.list_database_names), Exception) for client in (standby.login("admin"), other))
        return not own, f"on the standby, admin's own password {'works' if own else 'is refused'}, and the source's {'works' if sources else 'is refused'}"


run(finding)
