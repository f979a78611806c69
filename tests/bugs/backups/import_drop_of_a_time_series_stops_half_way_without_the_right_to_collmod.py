"""With the role that the manual asks for, `import --drop` into MongoDB replaces a time series' measurements, and then fails without giving it the dump's options.

A time series is exported with an index and a granularity of hours. The live one has MongoDB's default granularity, and other measurements. A user with `readWrite`
imports the dump with `--drop`. The import exits 1. The old measurements are gone, and the dump's granularity and index are missing. Every repeat fails alike.

Promises broken: P115 and P117, and that the tools "need the roles `read` and `readWrite`, and also work against MongoDB itself" (docs/start/import-export.md).
The build before 08e8d6f7 drops and refills it, and exits 0.

Cause: `overwrite` (crates/backup/src/exchange/time_series.rs) now changes the lifetime and the granularity by `collMod`, which MongoDB's `readWrite` lacks.
Only InvalidOptions falls back on `make_again`, and `set_lifetime` never does.

A refusal that names the role, and changes nothing, is right too.

With CONTROL=1 the user has `dbAdmin` too.
"""
import datetime
import tempfile

from _cluster import run
from _files import IS_CONTROL, tool
from _mongodb_with_logins import mongodb_with_logins


def state(readings):
    return readings.distinct("n"), readings.options()["timeseries"]["granularity"], sorted(readings.index_information())


def finding():
    roles = [{"role": role, "db": "fleet"} for role in ["readWrite"] + ["dbAdmin"] * IS_CONTROL]
    with mongodb_with_logins(roles) as (uri, root), tempfile.TemporaryDirectory() as dump:
        readings, now = root.fleet.create_collection("readings", timeseries={"timeField": "at", "granularity": "hours"}), datetime.datetime.now(datetime.UTC)
        readings.insert_one({"at": now, "n": "dumped"})
        readings.create_index("n")
        dumped = state(readings)
        assert (done := tool(uri, "export", "--db", "fleet", "--out", dump)).returncode == 0, done.stderr
        readings.drop()
        root.fleet.create_collection("readings", timeseries={"timeField": "at"}).insert_one({"at": now, "n": "live"})
        live = state(readings)
        done = tool(uri, "import", "--from", dump, "--drop")
        print(done.stderr)
        is_refused = not IS_CONTROL and done.returncode == 1 and "no collection was replaced" in done.stderr and "dbAdmin" in done.stderr
        is_right = state(readings) == live if is_refused else done.returncode == 0 and state(readings) == dumped
        return not is_right, f"the dump has {dumped}; the import exited {done.returncode}, and left {state(readings)}"


run(finding)
