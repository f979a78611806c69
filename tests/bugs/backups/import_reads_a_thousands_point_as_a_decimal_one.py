"""`waybill import --drop` replaces prices with a thousandth of them, and exits 0, although the file shows that its points separate thousands.

Beside `1,5`, a `1.200` is refused as being in doubt. Beside `1.300,50`, or if the first decimal comma comes after row 100, it is stored as 1.2. The only warning is
that the column has both numbers and text.

Promise broken: P117: a collection is replaced only by a file that was read without doubt.

Cause: `check_decimal_marks` in crates/backup/src/exchange/table.rs sees only the first 100 rows, and only commas that follow plain digits."""
from pathlib import Path

from _backups import IS_CONTROL, waybill
from _cluster import Cluster, run

TABLES = {"plain": ["1.200", "1,5"]} if IS_CONTROL else {"both_marks": ["1.200", "1.300,50"], "late_comma": ["1.200"] * 120 + ["1,5"]}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        depot, misread = cluster.client().depot, {}
        for name, prices in TABLES.items():
            depot[name].insert_one({"eur": 1200})
            file = Path(cluster.temp, f"{name}.csv")
            file.write_text("item;eur\n" + "".join(f"crate;{price}\n" for price in prices))
            done = waybill("import", "--uri", cluster.uri, "--from", file, "--db", "depot", "--delimiter", ";", "--drop")
            print(done.stdout)
            if depot[name].count_documents({"eur": 1.2}):
                misread[name] = done.returncode
        return bool(misread), f"the tables whose 1.200 was stored as 1.2, with their exit statuses, are {misread}"


run(finding)
