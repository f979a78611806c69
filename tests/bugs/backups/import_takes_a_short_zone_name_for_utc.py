"""A date's layout that ends in `ET` or `PT` matches that as mere text, so the times are stored as UTC, hours early, with exit 0.

Promise broken (docs/start/import-export.md): "A zone's name, such as `CET`, is refused unless it follows an offset".

Cause: `translate` in crates/backup/src/exchange/dates.rs took only words of three letters or more for zones."""
from _cluster import Cluster, run
from _files import Imported


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        table = "at.date(2006-01-02 15:04 {0})\n2024-03-04 08:05 {0}\n"
        seen = [Imported(cluster, f"{zone}.csv", table.format(zone), "--columns-have-types") for zone in ("ET", "PT")]
        return any(it.code == 0 or it.documents for it in seen), f"the imports exited and stored {[(it.code, it.documents) for it in seen]}"


run(finding)
