"""`import` stores times that are hours wrong, and exits 0, if a column's layout spells out a zone such as `America/Chicago`.

`2024-03-05 10:30 America/Chicago` is 16:30 in UTC, and is stored as 10:30. So are `Europe/Berlin`, `Eastern`, `HT` and a name in another
script. `CST`, `npt` and `Europe/Oslo` are refused, since they "could hide an offset". Databases and Java write zones by such names.

Promise: only "a date with no offset is in UTC" (the manual's page on import). It is `import_takes_a_rare_zone_in_small_letters_for_utc` with a longer name.

Cause: `zone_in` in crates/backup/src/exchange/dates.rs refuses a word after the hour only if it is in capitals, or has three to five ASCII
letters. CONTROL=1 writes the zone as `CST`.
"""
import datetime
import os
from pathlib import Path

from _backups import waybill
from _cluster import Cluster, run

HOURS_IN_UTC = {"CST": 16} if os.environ.get("CONTROL") else {"America/Chicago": 16, "Europe/Berlin": 9, "Eastern": 15}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        table, wrong = Path(cluster.temp, "scans.tsv"), []
        for zone, hour in HOURS_IN_UTC.items():
            table.write_text(f"_id.int32()\tat.date(2006-01-02 15:04 {zone})\n1\t2024-03-05 10:30 {zone}\n")
            done = waybill("import", "--uri", cluster.uri, "--db", "yard", "--collection", "scans", "--drop", "--columns-have-types", "--from", table)
            assert done.returncode in (0, 1), done.stdout
            if done.returncode == 0 and cluster.client().yard.scans.find_one()["at"] != datetime.datetime(2024, 3, 5, hour, 30):
                wrong.append(zone)
    return bool(wrong), f"import exited 0 and took {len(wrong)} of {len(HOURS_IN_UTC)} zones for UTC {wrong}"


run(finding)
