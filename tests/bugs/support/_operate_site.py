"""A cluster that `waybill cluster init` forms, with TLS and logins. Each machine is a loopback address.

`cluster init` dials every machine of its list, so importing this module moves the script into a network of its own.
Its mounts are its own too.
"""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

if os.environ.get("IN_OWN_NETWORK") != "1":
    os.environ["IN_OWN_NETWORK"] = "1"
    unshare = ["unshare", "-nm" if os.geteuid() == 0 else "-rnm"]
    if subprocess.run([*unshare, "ip", "link", "set", "lo", "up"]).returncode:
        print("INCONCLUSIVE: no network namespace can be made")
        sys.exit(2)
    os.execvp("unshare", [*unshare, "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv])

import pymongo

BINARY = os.path.abspath(sys.argv[1])
PASSWORD = "a-test-password"
IS_CONTROL = os.environ.get("CONTROL") == "1"


def ip(number):
    return f"127.0.9.{number}"


class Site:
    """The operator's desk, and the machines. `zones` gives each zone's machines by their last numbers."""

    def __init__(self, zones=None, routers=(1,)):
        self.root = Path(tempfile.mkdtemp(prefix="finding-"))
        self.marks = Path(tempfile.mkdtemp(prefix="finding-", dir="/dev/shm"))
        self.port = int(os.environ.get("WAYBILL_PORT", 28600))
        self.out, self.running, self.uri = self.root / "larkspur", {}, None
        self.zones, self.routers, self.replaced = zones or {"a": [11], "b": [21], "c": [31]}, list(routers), {}
        self.keys = {"router_port": self.port, "node_port": self.port + 10,
                     "data_dir": f"{self.root}/machines/{{machine}}/data", "config_dir": f"{self.root}/machines/{{machine}}/etc"}
        self.settings = {"cache_mib": 64, "drain_s": 1}
        # A firewall can tell a machine's processes by their group.
        self.gids = {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for machine, name in list(self.running):
            self.stop(machine, name)
        shutil.rmtree(self.marks, ignore_errors=True)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.root, ignore_errors=True)

    def waybill(self, *words, seconds=200, **variables):
        variables = {**os.environ, "WAYBILL_ADMIN_PASSWORD": PASSWORD, "WAYBILL_PASSWORD": PASSWORD, **variables}
        if self.uri:
            variables.setdefault("WAYBILL_URI", self.uri)
        done = subprocess.run([BINARY, *map(str, words)], cwd=self.root, env=variables, text=True, capture_output=True, timeout=seconds)
        done.said = (done.stdout + done.stderr).strip()
        return done

    def write_topology(self):
        lines = ['cluster = "larkspur"', f"routers = {json.dumps([ip(it) for it in self.routers])}"]
        lines += [f"{key} = {json.dumps(value)}" for key, value in self.keys.items()]
        lines += ["[zones]", *(f"{zone} = {json.dumps([ip(it) for it in machines])}" for zone, machines in self.zones.items())]
        lines += ["[replaced]", *(f'"{ip(old)}" = "{ip(new)}"' for old, new in self.replaced.items())]
        lines += ["[settings]", *(f"{key} = {json.dumps(value)}" for key, value in self.settings.items())]
        (self.root / "larkspur.toml").write_text("\n".join(lines) + "\n")

    def init(self, *flags):
        self.write_topology()
        return self.waybill("cluster", "init", "--topology", "larkspur.toml", *flags)

    def home(self, machine):
        return self.root / "machines" / ip(machine)

    def machines(self):
        return sorted(int(it.name.rpartition(".")[2]) for it in self.out.iterdir() if it.is_dir())

    def units(self, machine):
        return sorted(it.name.removeprefix("waybill-").removeprefix("node@") for it in (self.out / ip(machine) / "units").iterdir())

    def install(self, but=()):
        """The manual's loop: copies each machine its directory, and starts those of its units that do not run."""
        for machine in self.machines():
            if machine not in but:
                shutil.copytree(self.out / ip(machine), self.home(machine) / "etc", dirs_exist_ok=True)
                for name in self.units(machine):
                    self.start(machine, name)

    def form(self, *flags, seconds=60, but=()):
        """The manual's three commands. Gives the outcome of the first `init` that fails, or else of the last."""
        written = self.init("--write-only", *flags)
        if written.returncode:
            return written
        self.install(but)
        done = self.init("--timeout", seconds, *flags)
        self.uri = done.stdout.strip() or self.uri
        done.said = written.said + "\n" + done.said
        return done

    def must_form(self, *flags, **options):
        if (done := self.form(*flags, **options)).returncode:
            raise RuntimeError(done.said)
        return done

    def file(self, machine, name):
        return tomllib.loads((self.home(machine) / "etc" / f"{name}.toml").read_text())

    def is_running(self, machine, name):
        return (machine, name) in self.running and self.running[machine, name].poll() is None

    def start(self, machine, name, *flags):
        if not self.is_running(machine, name):
            (marks := self.marks / str(machine)).mkdir(exist_ok=True)
            command = [BINARY, "router" if name == "router" else "node", "--config", self.home(machine) / "etc" / f"{name}.toml", *flags]
            with open(self.home(machine) / f"{name}.log", "a") as log:
                self.running[machine, name] = subprocess.Popen(
                    command, env={"WAYBILL_MARK_DIR": str(marks)}, group=self.gids.get(machine),
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def stop(self, machine, name, how=signal.SIGKILL):
        if process := self.running.pop((machine, name), None):
            with contextlib.suppress(ProcessLookupError):
                process.send_signal(how)
            process.wait()

    def supervise(self):
        """Starts again whatever has exited, as systemd would."""
        for machine, name in list(self.running):
            self.start(machine, name)

    def power_off(self, machine):
        for other, name in list(self.running):
            if other == machine:
                self.stop(machine, name)
        shutil.rmtree(self.marks / str(machine), ignore_errors=True)

    def lose_disk(self, machine, name):
        self.stop(machine, name)
        shutil.rmtree(self.file(machine, name)["data_dir"])
        for mark in (self.marks / str(machine)).glob(f"*.{name}.*"):
            mark.unlink()

    def start_by_hand(self, group, machines, port):
        """A new group, on machines that already have certificates. Gives what `add-group` takes."""
        members = [f"{ip(machine)}:{port}" for machine in machines]
        for number, (machine, zone) in enumerate(zip(machines, self.zones, strict=False), 1):
            etc = self.home(machine) / "etc"
            keys = {"cluster": "larkspur", "group": group, "member": number, "members": members, "zone": zone, "listen": members[number - 1],
                    "http": f"{ip(machine)}:{port + 1}", "data_dir": f"{self.home(machine)}/data/{group}"}
            settings = {**self.settings, "tls": True, "secrets_dir": str(etc)}
            lines = [["".join((key, " = ", json.dumps(value))) for key, value in table.items()] for table in (keys, settings)]
            (etc / f"{group}.toml").write_text("\n".join([*lines[0], "[settings]", *lines[1], ""]))
            self.start(machine, group, "--new-group")
        return f"{group}/{','.join(members)}"

    def replace(self, old, new):
        """Edits the topology as the manual says."""
        for machines in self.zones.values():
            machines[:] = [new if it == old else it for it in machines]
        self.replaced[old] = new

    def log(self, machine, name):
        return (self.home(machine) / f"{name}.log").read_text(errors="replace")

    def client(self, **options):
        return pymongo.MongoClient(self.uri, password=PASSWORD, **{"serverSelectionTimeoutMS": 20000, **options})

    def members(self, group):
        """Each member's address and state, as a router finds them."""
        groups = json.loads(self.waybill("cluster", "status", "--json").stdout)["groups"]
        return {member["address"].partition(":")[0]: member["state"] for it in groups if it["name"] == group for member in it["members"]}


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return found
