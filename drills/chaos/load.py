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
from .workload import Client

PROCESSES = max(1, min(4, len(os.sched_getaffinity(0)) // 2))
CLIENTS_PER_PROCESS = 10

_running: Callable[[], bool]


@contextlib.contextmanager
def applied(record: Record, seed: int, uri: str, ports: dict[str, int], probe_keys: dict) -> Iterator[None]:
    """Keeps up the load for the length of a `with` block, then adds what it saw to `record`."""
    context = multiprocessing.get_context("spawn")
    stop, began = context.Event(), time.monotonic()
    with ProcessPoolExecutor(PROCESSES + 1, context, initializer=_watch, initargs=(stop,)) as pool:
        try:
            clients = [pool.submit(_run_clients, n, seed, uri, list(ports.values()), began) for n in range(PROCESSES)]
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


def _run_clients(process: int, seed: int, uri: str, ports: list[int], began: float) -> list[Operation]:
    def run(number: int) -> list[Operation]:
        client = Client(number, seed, connections, helpers, began)
        while _running():
            client.step()
        return client.operations

    numbers = range(process * CLIENTS_PER_PROCESS + 1, (process + 1) * CLIENTS_PER_PROCESS + 1)
    with (
        Connections(uri, ports) as connections,
        ThreadPoolExecutor(32) as helpers,
        ThreadPoolExecutor(CLIENTS_PER_PROCESS) as threads,
    ):
        return [operation for operations in threads.map(run, numbers) for operation in operations]


def _run_probes(uri: str, ports: dict[str, int], keys: dict[tuple[str, str], int]) -> list[Probe]:
    def run(group_and_router: tuple[str, str]) -> Probe:
        result = Probe(*group_and_router, acknowledged=[])
        database = connections.by_port[ports[result.router]][schema.DATABASE]
        probes.probe(result, database, keys[group_and_router], _running)
        return result

    with Connections(uri, list(ports.values())) as connections, ThreadPoolExecutor(len(keys) or 1) as threads:
        return list(threads.map(run, keys))
