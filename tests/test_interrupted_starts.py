"""Launcher commands that fail or die half way, and are repeated."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import ROUTERS, WAYBILL, Cluster, eventually, free_ports, ids

pytestmark = pytest.mark.waybill_only


@contextlib.contextmanager
def launching(cluster, verb, *arguments):
    command = [WAYBILL, "cluster", verb, "--dir", cluster.directory, *arguments]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as launcher:
        try:
            yield launcher
        finally:
            launcher.kill()


@contextlib.contextmanager
def held_at(cluster, name):
    """A launcher stops where it would start that process, since it opens the log first and nobody reads this pipe."""
    log = cluster.directory / f"logs/{name}.log"
    log.parent.mkdir(exist_ok=True)
    os.mkfifo(log)
    try:
        yield log
    finally:
        log.unlink()


def is_running(cluster, name):
    return (cluster.directory / "cluster.toml").exists() and any(
        process["name"] == name and process["pid"] for process in cluster.processes()
    )


def pids_using(path):
    def uses_it(process):
        with contextlib.suppress(OSError):
            return bytes(path) in (process / "cmdline").read_bytes().split(b"\0")

    return [int(process.name) for process in Path("/proc").glob("[0-9]*") if uses_it(process)]


def is_well(cluster, name):
    process = cluster.process(name)
    return process["state"] in ("primary", "backup") and not process["waiting_for"]


def add_by_hand(cluster, group):
    members = ",".join(f"{it['ip']}:7400" for it in cluster.processes() if it.get("group") == group)
    cluster.primary(group)
    with cluster.router(0) as client:
        client.admin.command("addShard", f"{group}/{members}")


def has_a_caller(port):
    established = "01"
    sockets = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    return any(remote == f"0100007F:{port:04X}" and state == established for _, _, remote, state, *_ in sockets)


def lose_power(cluster):
    cluster.run("down")
    for mark in Path("/dev/shm").glob(f"waybill.{cluster.name}.*.mark"):
        mark.unlink()


@pytest.fixture
def unmade(tmp_path):
    """A cluster that has never been started, and the flags that start it."""
    with free_ports() as port:
        cluster = Cluster(tmp_path, port)
        yield cluster, ["--detach", "--groups", 1, "--routers", ROUTERS, "--port", port, "--set=cache_mib=64"]
        if (tmp_path / "cluster.toml").exists():
            cluster.run("down")


def test_a_first_start_that_fails_keeps_what_was_acknowledged(unmade):
    cluster, flags = unmade
    with held_at(cluster, "router-1") as log, launching(cluster, "up", *flags) as launcher:
        eventually(lambda: is_running(cluster, "router-0"), "a router runs")
        add_by_hand(cluster, "g0")
        with cluster.router(0) as client:
            client.db.pallets.insert_one({"_id": 1})
        cluster.kill("g0-a")
        eventually(lambda: not is_running(cluster, "g0-a"), "it is gone")
        with open(log, "rb"):
            log.unlink()
            log.touch()
            assert launcher.wait(120) != 0
    cluster.run("up", *flags)
    with cluster.router(0) as client:
        assert ids(client.db.pallets.find()) == [1]


def test_a_first_start_that_dies_before_its_groups_form_is_finished_by_the_next(unmade):
    cluster, flags = unmade
    with held_at(cluster, "g0-c"), launching(cluster, "up", *flags):
        eventually(lambda: (cluster.directory / "g0-b/log").exists(), "two members have directories")
    lose_power(cluster)
    cluster.run("up", *flags)


def test_add_group_can_be_repeated_after_a_crash_before_the_group_has_formed():
    with Cluster.running(groups=1) as cluster:
        with held_at(cluster, "g1-c"), launching(cluster, "add-group"):
            eventually(lambda: all((cluster.directory / f"g1-{it}/log").exists() for it in "ab"), "two have started")
        for name in ("g1-a", "g1-b"):
            cluster.kill(name)
            eventually(lambda name=name: not is_running(cluster, name), "it is gone")
            for file in (cluster.directory / name / "log").iterdir():
                file.unlink()
        assert cluster.run("add-group").strip() == "g1"


def test_emptied_members_of_a_group_whose_adding_was_interrupted_count_as_lost():
    with Cluster.running(groups=1) as cluster:
        routers = [process["pid"] for process in cluster.processes() if process["kind"] == "router"]
        for router in routers:
            os.kill(router, signal.SIGSTOP)
        with launching(cluster, "add-group"):
            eventually(lambda: has_a_caller(cluster.ports[0]), "it is sending addShard")
        lose_power(cluster)
        for name in ("g1-a", "g1-b"):
            shutil.rmtree(cluster.directory / name)
        with launching(cluster, "up", "--detach"):
            eventually(lambda: "lost their disks" in (cluster.process("g1-a")["waiting_for"] or ""), "it says so")
            eventually(lambda: all(process["pid"] for process in cluster.processes()), "all have been started")


@pytest.mark.parametrize("is_emptied", [False, True], ids=["of a sound disk", "of a lost disk"])
def test_a_group_comes_back_from_a_reboot_before_it_has_accepted_a_replacement(is_emptied):
    with Cluster.running(groups=1) as cluster:
        with cluster.router(0) as client:
            client.db.pallets.insert_one({"_id": 1})
        with held_at(cluster, "g0-d"), launching(cluster, "replace", "g0-a"):
            eventually(lambda: "g0-d" in [process["name"] for process in cluster.processes()], "it is recorded")
        lose_power(cluster)
        if is_emptied:
            shutil.rmtree(cluster.directory / "g0-a")
        cluster.run("up", "--detach")
        assert cluster.run("replace", "g0-a").strip() == "g0-d"
        with cluster.router(0) as client:
            assert ids(client.db.pallets.find()) == [1]


def test_a_refused_newcomer_is_not_deleted_once_another_command_has_started_it_again():
    with Cluster.running(groups=1) as cluster, contextlib.ExitStack() as stack:
        with held_at(cluster, "g0-d"), launching(cluster, "replace", "g0-a"):
            eventually(lambda: "g0-d" in [process["name"] for process in cluster.processes()], "it is recorded")
        # With no majority, the group can neither accept it nor refuse it.
        for name in ("g0-b", "g0-c"):
            cluster.kill(name)
        watcher = stack.enter_context(launching(cluster, "replace", "g0-a"))
        eventually(lambda: is_running(cluster, "g0-d"), "it has been started")
        other_command = os.open(cluster.directory, os.O_RDONLY)
        stack.callback(os.close, other_command)
        fcntl.flock(other_command, fcntl.LOCK_EX)

        newcomer = cluster.process("g0-d")
        os.kill(watcher.pid, signal.SIGSTOP)
        os.kill(newcomer["pid"], signal.SIGKILL)
        eventually(lambda: not is_running(cluster, "g0-d"), "it is gone")
        with open(newcomer["log_file"], "a") as log:
            log.write("the group refuses this replacement: a majority needs member 1\n")
        os.kill(watcher.pid, signal.SIGCONT)
        time.sleep(0.5)  # For it to reach the lock. It must end well even if it has not.
        for name in ("g0-b", "g0-c"):
            cluster.run("start", name)
        eventually(lambda: all(is_well(cluster, name) for name in ("g0-b", "g0-c")), "they are back")
        cluster.run("start", "g0-d")
        eventually(lambda: is_well(cluster, "g0-d"), "it is a member")
        fcntl.flock(other_command, fcntl.LOCK_UN)
        assert watcher.wait(120) == 0
        assert (cluster.directory / "g0-d").exists() and is_well(cluster, "g0-d")


def test_a_refused_newcomer_cannot_be_started_while_it_is_being_deleted():
    with Cluster.running(groups=1) as cluster, contextlib.ExitStack() as stack:
        with held_at(cluster, "g0-d"), launching(cluster, "replace", "g0-a"):
            eventually(lambda: "g0-d" in [process["name"] for process in cluster.processes()], "it is recorded")
        # With no majority, the group can neither accept it nor refuse it.
        for name in ("g0-b", "g0-c"):
            cluster.expects_dead.add(name)
            cluster.kill(name)
        watcher = stack.enter_context(launching(cluster, "replace", "g0-a"))
        data, log = cluster.directory / "g0-d", cluster.directory / "logs/g0-d.log"
        eventually(data.exists, "it has been started")
        log.unlink()
        os.mkfifo(log)
        cluster.kill("g0-d")
        try:
            # This opens once the watcher has found the newcomer gone, and is reading why.
            with open(log, "w") as last_words:
                log.unlink()
                starter = stack.enter_context(launching(cluster, "start", "g0-d"))
                eventually(lambda: pids_using(data), "the other command has made a process")
                last_words.write("the group refuses this replacement: a majority needs member 1\n")
            assert (watcher.wait(60), starter.wait(60)) == (1, 1)
            eventually(lambda: not pids_using(data), "that process has ended")
            assert not data.exists()
        finally:
            for pid in pids_using(data):
                os.kill(pid, signal.SIGKILL)


def test_a_group_can_be_added_after_one_whose_adding_was_interrupted_has_been_removed():
    with Cluster.running(groups=1) as cluster:
        routers = [process["pid"] for process in cluster.processes() if process["kind"] == "router"]
        for router in routers:
            os.kill(router, signal.SIGSTOP)
        with launching(cluster, "add-group"):
            eventually(lambda: has_a_caller(cluster.ports[0]), "it is sending addShard")
        for router in routers:
            os.kill(router, signal.SIGCONT)
        add_by_hand(cluster, "g1")
        cluster.run("remove-group", "g1")
        assert cluster.run("add-group").strip() == "g2"


def test_emptied_members_count_as_lost_once_a_repeated_first_start_has_run_a_router(unmade):
    cluster, flags = unmade
    with held_at(cluster, "g0-c"), launching(cluster, "up", *flags):
        eventually(lambda: is_running(cluster, "g0-b"), "two members run")
    with held_at(cluster, "router-1"), launching(cluster, "up", *flags):
        eventually(lambda: is_running(cluster, "router-0"), "a router runs")
        add_by_hand(cluster, "g0")
        with cluster.router(0) as client:
            client.db.pallets.insert_one({"_id": 1})
    lose_power(cluster)
    for name in ("g0-a", "g0-b", "g0-c"):
        shutil.rmtree(cluster.directory / name)
    with launching(cluster, "up", "--detach"):
        eventually(lambda: "lost their disks" in (cluster.process("g0-a")["waiting_for"] or ""), "it says so")
        eventually(lambda: all(process["pid"] for process in cluster.processes()), "all have been started")


def test_a_launcher_that_dies_before_it_writes_a_pid_file_leaves_no_process(unmade):
    cluster, flags = unmade
    data, pid_file = cluster.directory / "g0-b", cluster.directory / "run/g0-b.pid"
    with held_at(cluster, "g0-b") as log, launching(cluster, "up", *flags) as launcher:
        eventually((cluster.directory / "run/g0-a.pid").exists, "it has looked for all, and started one")
        os.mkfifo(pid_file)
        with open(log, "rb"):
            try:
                eventually(lambda: pids_using(data), "it has started the next")
                launcher.kill()
                eventually(lambda: not pids_using(data), "that one has ended too")
            finally:
                pid_file.unlink()
                for pid in pids_using(data):
                    os.kill(pid, signal.SIGKILL)
    cluster.run("up", *flags)


def test_only_one_of_two_commands_that_start_a_process_at_once_does_so():
    with Cluster.running(groups=1) as cluster:
        data = cluster.directory / "g0-a"
        cluster.kill("g0-a")
        eventually(lambda: not is_running(cluster, "g0-a"), "it is gone")
        (cluster.directory / "logs/g0-a.log").unlink()
        with (
            held_at(cluster, "g0-a") as log,
            launching(cluster, "start", "g0-a") as first,
            launching(cluster, "start", "g0-a") as second,
        ):
            time.sleep(1)  # For both to find it stopped. It must end well even if they have not.
            with open(log, "rb"):
                try:
                    assert sorted([first.wait(60), second.wait(60)]) == [0, 1]
                    eventually(lambda: pids_using(data) == [cluster.process("g0-a")["pid"]], "its pid file names it")
                finally:
                    for pid in pids_using(data):
                        os.kill(pid, signal.SIGKILL)
        cluster.run("start", "g0-a")
