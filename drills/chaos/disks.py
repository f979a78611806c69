"""Each node's disk, and what can go wrong with it.

Given root, every data directory is a real ext4 file system of its own on a loop device, which can fill up, stall, fail
and lose unsynced writes without touching anything else. Otherwise directories can still be swapped and damaged.
"""

import contextlib
import fcntl
import os
import random
import shutil
import struct
from collections.abc import Iterator
from pathlib import Path

from drills.cluster import Cluster, Process
from drills.launcher import ClusterError, run

DISK_BYTES = 4 << 30
# From <linux/fs.h> and <linux/ext4.h>.
FIFREEZE, FITHAW, EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0xC0045877, 0xC0045878, 0x8004587D, 2


class Disks:
    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self.images = cluster.scratch / "images"
        self.why_not_mounted: str | None = None
        self._mounts: list[Path] = []

    def __enter__(self) -> "Disks":
        return self

    def __exit__(self, *_) -> None:
        self.cluster.kill(*self.cluster.status())
        for mount in reversed(self._mounts):
            with contextlib.suppress(ClusterError):
                run("umount", "--lazy", mount)

    def mount_all(self) -> None:
        """Restarts the cluster with each node's files moved to a disk of its own, or notes why that cannot be done."""
        nodes = [process for process in self.cluster.status() if process.kind == "node"]
        try:
            # The images are in memory so that a stall of the machine's own disk is not taken for the cluster's.
            self.images.mkdir()
            run("mount", "-t", "tmpfs", "waybill-drill", self.images)
            self._mounts.append(self.images)
            for node in nodes:
                self._format(node)
            (trial := self.images / "trial").mkdir()
            run("mount", "-o", "loop", self._image(nodes[0]), trial)
            run("umount", trial)
        except ClusterError as error:
            self.why_not_mounted = f"loop devices are missing, or need root: {error}"
            return
        self.cluster.down()
        for node in nodes:
            self.adopt(node)
        self.cluster.up()

    # For a node that is stopped (or, to copy it, paused).

    def adopt(self, node: Process) -> None:
        """Moves its files to a disk of its own."""
        if not self._image(node).exists():
            self._format(node)
        self.copy_aside(node)
        self.empty(node)
        self._mount(node)
        self._mounts.append(Path(node.data_dir))
        self.put_back(node)

    def discard(self, node: Process) -> None:
        """Destroys the disk of a node that has left the cluster."""
        if (directory := Path(node.data_dir)) in self._mounts:
            run("umount", "--lazy", directory)
            self._mounts.remove(directory)
            self._image(node).unlink()
        shutil.rmtree(directory)

    def copy_aside(self, node: Process) -> None:
        shutil.rmtree(self._copy(node), ignore_errors=True)
        run("cp", "-a", "--sparse=always", node.data_dir, self._copy(node))

    def put_back(self, node: Process) -> None:
        self.empty(node)
        run("cp", "-a", f"{self._copy(node)}/.", node.data_dir)
        run("sync", "--file-system", node.data_dir)
        shutil.rmtree(self._copy(node))

    def empty(self, node: Process) -> None:
        run("find", node.data_dir, "-mindepth", "1", "-delete")

    def damage(self, node: Process, part: str, draw: random.Random) -> str | None:
        """Damages one file of the `log` or the `store`, and says how, if there is such a file."""
        files = sorted(path for path in Path(node.data_dir).rglob("*") if _part_of(path) == part)
        # Log files may be laid out ahead in zeros, where damage would mean nothing.
        used = {path: len(path.read_bytes().rstrip(b"\0")) for path in files}
        if not any(used.values()):
            return None
        (path,) = draw.choices(files, [used[path] ** 0.5 for path in files])
        how = draw.choice(["flip a bit", "flip a bit", "scribble", "zero a block", "truncate", "delete"])
        offset = draw.randrange(used[path])
        with open(path, "r+b") as file:
            file.seek(offset)
            byte = file.read(1)[0]
            file.seek(offset)
            match how:
                case "flip a bit":
                    file.write(bytes([byte ^ 1 << draw.randrange(8)]))
                case "scribble":
                    file.write(draw.randbytes(min(512, used[path] - offset)))
                case "zero a block":
                    file.write(bytes(min(4096, used[path] - offset)))
                case "truncate":
                    file.truncate()
                case "delete":
                    path.unlink()
        run("sync", "--file-system", node.data_dir)
        return f"{how}: {path.relative_to(node.data_dir)} at {offset} of {used[path]}"

    def lose_power(self, *nodes: Process) -> None:
        """What a reboot takes: the mark and, on a disk of its own, every write that was not synced."""
        for node in nodes:
            if node.mark_file:
                Path(node.mark_file).unlink(missing_ok=True)
            if not self.why_not_mounted:
                self.fail(node)
        for node in nodes:
            if not self.why_not_mounted:
                self.reattach(node)

    def reattach(self, node: Process) -> None:
        run("umount", node.data_dir)
        self._mount(node)

    # For a running node on a disk of its own.

    def fail(self, node: Process) -> None:
        """Every read, write and sync fails from now on, and what was not synced is gone."""
        with _opened(node.data_dir, os.O_RDONLY) as directory:
            fcntl.ioctl(directory, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))

    @contextlib.contextmanager
    def stalled(self, node: Process) -> Iterator[None]:
        with _opened(node.data_dir, os.O_RDONLY) as directory:
            fcntl.ioctl(directory, FIFREEZE)
            try:
                yield
            finally:
                fcntl.ioctl(directory, FITHAW)

    @contextlib.contextmanager
    def full(self, node: Process) -> Iterator[None]:
        """A file without a name takes all the free space."""
        with _opened(node.data_dir, os.O_TMPFILE | os.O_WRONLY) as filler:
            taken, step = 0, 64 << 20
            while step >= 4096:
                try:
                    os.posix_fallocate(filler, taken, step)
                    taken += step
                except OSError:
                    step //= 2
            yield

    def _format(self, node: Process) -> None:
        with open(self._image(node), "wb") as image:
            image.truncate(DISK_BYTES)
        run("mkfs.ext4", "-q", "-m", "0", "-J", "size=16", "-E", "lazy_itable_init=1", self._image(node))

    def _mount(self, node: Process) -> None:
        run("mount", "-o", "loop,discard,noinit_itable", self._image(node), node.data_dir)

    def _image(self, node: Process) -> Path:
        return self.images / f"{node.name}.ext4"

    def _copy(self, node: Process) -> Path:
        return self.cluster.scratch / f"{node.name}.copy"


def _part_of(path: Path) -> str | None:
    """The store is RocksDB's directory, known by its CURRENT file. All else is taken for the log."""
    if not path.is_file():
        return None
    if not (path.parent / "CURRENT").exists():
        return "log"
    return "store" if path.suffix in (".sst", ".blob") or path.name.startswith(("MANIFEST", "CURRENT")) else None


@contextlib.contextmanager
def _opened(path: str, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
