"""`migrate` leaves out any collection whose name begins with `tmp.agg_out.`, says nothing, and cuts over with exit 0.

An application keeps its results in `tmp.agg_out.monthly`, an ordinary collection. The cut-over says that the migration is done, and the target lacks it.

Promises: P119 and P120, that `--cut-over` exits 0 only with equal bytes. Neither docs/start/migrating.md nor the command's own "Not carried" names it.

Cause: `Selection::includes` in crates/backup/src/migrate/survey.rs goes by the prefix alone. The archive's `is_named_by_out` also asks for an ObjectId after it.

With CONTROL=1 it has another name.
"""
from _cluster import run
from _streams import IS_CONTROL, Migration, two_clusters

NAME = "tmp.report.monthly" if IS_CONTROL else "tmp.agg_out.monthly"


def finding():
    with two_clusters() as (source, target):
        for name in ("invoices", NAME):
            source.client().shop[name].insert_one({})
        code = Migration(source.uri, target.uri, target.temp).run("--cut-over")
        names = sorted(target.client().shop.list_collection_names())
        return code == 0 and NAME not in names, f"the cut-over exited {code}, and the target has {names}"


run(finding)
