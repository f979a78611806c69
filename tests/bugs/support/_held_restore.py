"""A restore that is held up just before one of its commands."""
import contextlib
import subprocess

from _cluster import BINARY, require
from _late_messages import Gate, Relay


@contextlib.contextmanager
def restore_held_at(cluster, words, folder, *options):
    """The block runs while the first command with all these byte strings waits. Unless the block kills it, the restore then runs to its end, and has `output`."""
    gate = Gate()
    gate.shut_at(*words)
    link = Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
    command = [BINARY, "restore", "--uri", f"mongodb://{link.address}/", "--from", folder, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            require(gate.has_shut.is_set, "the restore's command")
            yield process
            if process.returncode is None:
                gate.open()
                process.output = process.communicate(timeout=60)[0]
        finally:
            process.kill()
            link.close()


def kill(process):
    process.kill()
    process.wait()
