"""Runs the clients and the probes, in processes of their own so that Python's lock does not serialise them."""

import contextlib
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from . import probes, schema
from .connections import Connections
from .record import Operation, Probe, Record
from .reshaping.clients import Application, ReshapingClient
from .workload import Client

PROCESSES = max(1, min(4, len(os.sched_getaffinity(0)) // 2))
CLIENTS_PER_PROCESS = 10
APPLICATIONS_PER_PROCESS = 2

_running: Callable[[], bool]


@contextlib.contextmanager
def applied(record: Record, seed: int, uri: str, ports: dict[str, int], probe_keys: dict) -> Iterator[None]:
    """Keeps up the load for the length of a `with` block, then adds what it saw to `record`."""
    context = multiprocessing.get_context("spawn")
    stop, began = context.Event(), time.monotonic()
    with ProcessPoolExecutor(PROCESSES + 1, context, initializer=_watch, initargs=(stop,)) as pool:
        try:
            kinds = [ReshapingClient if record.reshaped else Client] * CLIENTS_PER_PROCESS
            kinds += [Application] * (APPLICATIONS_PER_PROCESS if record.reshaped else 0)
            arguments = kinds, seed, uri, list(ports.values()), began
            clients = [pool.submit(_run_clients, process, *arguments) for process in range(PROCESSES)]
            probing = pool.submit(_run_probes, uri, ports, probe_keys)
            time.sleep(3)
            record.load[0] = time.monotonic()
            yield
        finally:
            record.load[1] = time.monotonic()
            stop.set()
        record.operations += [operation for process in clients for operation in process.result()]
        record.probes += probing.result()


def _watch(stop) -> None:
    global _running
    parent = os.getppid()
    _running = lambda: not stop.is_set() and os.getppid() == parent  # noqa: E731


def _run_clients(process: int, kinds: list, seed: int, uri: str, ports: list[int], began: float) -> list[Operation]:
    def run(number: int, kind: type) -> list[Operation]:
        client = kind(number, seed, connections, helpers, began)
        while _running():
            client.step()
        return client.operations

    numbers = range(process * len(kinds) + 1, (process + 1) * len(kinds) + 1)
    with (
        Connections(uri, ports) as connections,
        ThreadPoolExecutor(32) as helpers,
        ThreadPoolExecutor(len(kinds)) as threads,
    ):
        return [operation for operations in threads.map(run, numbers, kinds) for operation in operations]


def _run_probes(uri: str, ports: dict[str, int], keys: dict[tuple[str, str], int]) -> list[Probe]:
    def run(group_and_router: tuple[str, str]) -> Probe:
        result = Probe(*group_and_router, acknowledged=[])
        database = connections.by_port[ports[result.router]][schema.DATABASE]
        probes.probe(result, database, keys[group_and_router], _running)
        return result

    with Connections(uri, list(ports.values())) as connections, ThreadPoolExecutor(len(keys) or 1) as threads:
        return list(threads.map(run, keys))
