"""`waybill import --drop --fields` splits a semicolon file at its decimal commas, if its rows end in a semicolon, and exits 0 with nothing said.

Many programs end each row with the separator, as in `Ada;1,5;`. The live collection is replaced with {name: "Ada;1", kg: "5;"}. Without that last semicolon it is refused.

Promises broken: P116 and P117: "what may be another separator is named as the cause, and never guessed at" (docs/start/import-export.md).

Cause: with --fields, `check_separator` in crates/backup/src/exchange/table.rs doubts only if every row has exactly one separator fewer than there are names, although
`check_shape` lets a row have more columns that are empty."""
from pathlib import Path

from _backups import IS_CONTROL, waybill
from _cluster import Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        parcels, file = cluster.client().depot.parcels, Path(cluster.temp, "parcels.csv")
        parcels.insert_one({"name": "live"})
        file.write_text("".join(row + ("\n" if IS_CONTROL else ";\n") for row in ("Ada;1,5", "Bo;2,25", "Cy;0,75")))
        done = waybill("import", "--uri", cluster.uri, "--from", file, "--db", "depot", "--fields", "name,kg", "--drop")
        print(done.stdout)
        held = list(parcels.find({}, {"_id": 0}))
        return any(";" in it["name"] for it in held), f"the import exited {done.returncode}, and the collection has {held}"


run(finding)
