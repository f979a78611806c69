"""Loopback addresses that play the machines of docs/operate/deploying.md. Run as a program, this stands in for one's `systemctl`."""

import contextlib
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import tomllib
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PASSWORD = "the first password"
# A command that would run on a machine runs here, with that machine's own directory in place of /etc/waybill.
STAND_INS = """
waybill() { timeout 100 "$WAYBILL" "$@"; }
ssh() {
    local machine=$1; shift
    mkdir -p "$MACHINES/$machine/etc"
    local command="$*"
    MACHINE="$MACHINES/$machine" eval "${command//\\/etc\\/waybill/$MACHINES/$machine/etc}"
}
sudo() { "$@"; }
chown() { :; }
systemctl() { "$PYTHON" -S "$SYSTEMCTL" "$MACHINE" "$@"; }
"""


class Unit:
    """One of the packages' units, on the machine whose files are in `home`."""

    def __init__(self, home: Path, name: str) -> None:
        self.home, self.name = home, name
        template, at, instance = name.partition("@")
        text = (ROOT / f"deploy/systemd/{template}{at}.service").read_text()
        line = re.search(r"^ExecStart=/usr/bin/waybill (.*)", text, re.M)[1]
        self.arguments = line.replace("%i", instance).replace("/etc/waybill", str(home / "etc")).split()
        self.pid_file = home / f"{name}.pid"

    @property
    def settings(self) -> dict:
        return tomllib.loads(Path(self.arguments[-1]).read_text())

    def pid(self) -> int | None:
        with contextlib.suppress(OSError):
            pid = int(self.pid_file.read_text())
            if Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:-1] == self.arguments:
                return pid
        return None

    def start(self, program: str) -> None:
        if self.pid() is None:
            variables = {"WAYBILL_MARK_DIR": (self.home.parent / "marks").resolve()}
            with open(self.home / f"{self.name}.log", "a") as log:
                command = [program, *self.arguments]
                process = subprocess.Popen(command, env=variables, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            self.pid_file.write_text(str(process.pid))
            while self.pid() is None and process.poll() is None:
                time.sleep(0.005)

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        if pid := self.pid():
            os.kill(pid, how)
        while self.pid():
            time.sleep(0.01)

    def lose_disk(self, and_mark: bool) -> None:
        """The directory is only set aside, for `regain_disk`."""
        self.stop()
        settings = self.settings
        os.rename(settings["data_dir"], f"{settings['data_dir']}.lost")
        for mark in (self.home.parent / "marks").glob(f"*.{settings['group']}.{settings['member']}.*") if and_mark else []:
            mark.unlink()

    def regain_disk(self) -> None:
        self.stop()
        shutil.rmtree(data_dir := self.settings["data_dir"])
        os.rename(f"{data_dir}.lost", data_dir)

    def is_ready(self) -> bool:
        context = ssl.create_default_context(cafile=self.home / "etc/ca.pem")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        try:
            opener.open(f"https://{self.settings['http']}/ready", timeout=10).close()
        except OSError:
            return False
        return True


def units_under(machines: Path, pattern: str = "*") -> list[Unit]:
    return [Unit(file.parent, file.stem) for file in sorted(machines.glob(f"*/waybill-{pattern}.pid"))]


def systemctl(home: Path, verb: str, *words: str) -> None:
    units = [Unit(home, word) for word in words if word != "--now"]
    if verb == "restart":
        unready = [unit.pid_file for unit in units_under(home.parent) if not unit.is_ready()]
        assert not unready, f"{home.name} was restarted while {unready} were not ready"
        for unit in units:
            unit.stop(signal.SIGTERM)
    for unit in units:
        unit.start(os.environ["WAYBILL"])


if __name__ == "__main__":
    systemctl(Path(sys.argv[1]), *sys.argv[2:])
