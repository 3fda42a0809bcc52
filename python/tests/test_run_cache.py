"""How much of its run's shared values a worker keeps."""

import gc

import numpy
from drawn_forests import counted
from known_bugs import cancelled_run, start_worker

import muster.worker
from muster._run import cache, data


def test_a_reused_process_keeps_no_earlier_lifes_values(run):
    def copies():
        return sum(type(each) in (cache._Copied, cache._Mapped) for each in gc.get_objects())

    with cancelled_run(0) as night:
        shared = night.share(numpy.zeros(100_000))
        gc.collect()
        gc.disable()
        try:
            before = copies()
            for _ in range(3):
                future = night.executor.submit(len, shared)
                while not future.done():
                    muster.worker.handler({**night.event, "idle": 0.1})
            held = copies() - before
        finally:
            gc.enable()
    assert held <= 0


def test_a_value_that_is_larger_than_the_cache_is_fetched_once_and_then_makes_way(run, monkeypatch):
    monkeypatch.setattr(cache, "_CACHED_BYTES", 1 << 20)
    fetches = counted(monkeypatch, data.Store, "read", lambda _, digest, size: digest)
    with cancelled_run(0) as night:
        first, second = (night.share([numpy.full(100_000, k + number) for number in range(4)]) for k in (0, 4))
        start_worker(night.event)
        assert [night.executor.submit(len, first).result(60) for _ in range(3)] == [4] * 3
        assert list(fetches.values()) == [1] * 4
        assert [night.executor.submit(len, shared).result(60) for shared in (second, first)] == [4] * 2
    assert sum(fetches.values()) > 8
