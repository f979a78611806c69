"""Celery, with one database as its broker and its store of results. Its control messages go through a capped collection."""

import os

from celery import Celery, chord

app = Celery("celery_tasks", broker=os.environ["DATABASE_URI"], backend=os.environ["DATABASE_URI"])


@app.task
def weigh(pallet):
    if pallet < 0:
        raise ValueError("no such pallet")
    return 10 * pallet


@app.task
def total(weights):
    return sum(weights)


def check():
    assert (weigh.s(1) | weigh.s()).delay().get(timeout=60) == 100
    assert chord(weigh.s(pallet) for pallet in range(50))(total.s()).get(timeout=60) == 12_250
    assert isinstance(weigh.delay(-1).get(timeout=60, propagate=False), ValueError)
    assert [list(reply.values()) for reply in app.control.ping(timeout=30, limit=1)] == [[{"ok": "pong"}]]
