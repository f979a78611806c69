"""Runs the clients and the probes, in processes of their own so that Python's lock does not serialise them."""

import contextlib
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from . import errands, global_indexes, probes, schema
from .connections import Connections
from .global_indexes import GlobalClient
from .pipelines import PipelineClient
from .record import Insert, Operation, Probe, Record
from .reshaping.clients import Application, ReshapingClient
from .workload import Client

PROCESSES = max(1, min(4, len(os.sched_getaffinity(0)) // 2))
CLIENTS_PER_PROCESS = 10
APPLICATIONS_PER_PROCESS = 2

_running: Callable[[], bool]


@contextlib.contextmanager
def applied(
    record: Record, seed: int, uri: str, ports: dict[str, int], probe_keys: dict, errand_keys: dict
) -> Iterator[None]:
    """Keeps up the load for the length of a `with` block, then adds what it saw to `record`."""
    context = multiprocessing.get_context("spawn")
    stop, began = context.Event(), time.monotonic()
    with ProcessPoolExecutor(PROCESSES + 3, context, initializer=_watch, initargs=(stop,)) as pool:
        try:
            extras = {
                GlobalClient: record.has_global_indexes,
                PipelineClient: record.has_pipelines,
                ReshapingClient: record.reshaped,
            }
            kinds = [(*(extra for extra, is_wanted in extras.items() if is_wanted), Client)] * CLIENTS_PER_PROCESS
            kinds += [(Application,)] * (APPLICATIONS_PER_PROCESS if record.reshaped else 0)
            arguments = kinds, seed, uri, list(ports.values()), began
            clients = [pool.submit(_run_clients, process, *arguments) for process in range(PROCESSES)]
            probing = pool.submit(_run_probes, uri, ports, probe_keys)
            on_errands = pool.submit(_run_errands, uri, ports, errand_keys)
            inserting = pool.submit(_run_inserts, uri, ports, probe_keys if record.has_global_indexes else {})
            time.sleep(3)
            record.load[0] = time.monotonic()
            yield
        finally:
            record.load[1] = time.monotonic()
            stop.set()
        record.operations += [operation for process in clients for operation in process.result()]
        record.probes += probing.result()
        record.errands += on_errands.result()
        record.inserts += inserting.result()


def _watch(stop) -> None:
    global _running
    parent = os.getppid()
    _running = lambda: not stop.is_set() and os.getppid() == parent  # noqa: E731


def _run_clients(process: int, kinds: list, seed: int, uri: str, ports: list[int], began: float) -> list[Operation]:
    """Each kind is the classes whose operations a client mixes."""

    def run(number: int, kind: tuple[type, ...]) -> list[Operation]:
        client = type("Client", kind, {})(number, seed, connections, helpers, began)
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


def _run_errands(uri: str, ports: dict[str, int], keys: dict[tuple[str, str, str], list[int]]) -> list[Probe]:
    def run(errand: tuple[str, str, str]) -> Probe:
        group, router, kind = errand
        result = Probe(group, router, acknowledged=[], errand=kind)
        errands.run(result, connections.by_port[ports[router]][errands.DATABASE], keys[errand], _running)
        return result

    with Connections(uri, list(ports.values())) as connections, ThreadPoolExecutor(len(keys) or 1) as threads:
        return list(threads.map(run, keys))


def _run_inserts(uri: str, ports: dict[str, int], keys: dict[tuple[str, str], int]) -> list[Insert]:
    def run(group_and_router: tuple[str, str]) -> list[Insert]:
        database = connections.by_port[ports[group_and_router[1]]][schema.DATABASE]
        return global_indexes.keep_inserting(database, *group_and_router, keys[group_and_router], _running)

    with Connections(uri, list(ports.values())) as connections, ThreadPoolExecutor(len(keys) or 1) as threads:
        return [insert for inserts in threads.map(run, keys) for insert in inserts]
