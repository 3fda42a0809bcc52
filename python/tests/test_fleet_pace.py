"""A launched fleet on imaginary platforms, in simulated time."""

import random
from concurrent.futures import BrokenExecutor
from types import SimpleNamespace

import pytest

from muster._fleet import launched, requests
from muster._fleet.launcher import Launcher, ticket_of

HOUR = 3600


class Platform:
    """Runs so many workers at once, each for `life` seconds, after a `wait` in its queue. It is their cluster too."""

    def __init__(self, monkeypatch, workers, *, wait=1, life=900, room=10**6, is_fair=True, latency=0):
        self.now, self.workers, self.wait, self.life, self.room, self.is_fair = 0.0, workers, wait, life, room, is_fair
        self.queue, self.ends, self.tickets = [], [], {}
        self.accepted = self.arrivals = self.longest_queue = 0
        self.jobs = []
        senders = SimpleNamespace(run=lambda *job: self.jobs.append((self.now + latency, *job)), join=lambda: None)
        monkeypatch.setattr(launched, "time", SimpleNamespace(monotonic=lambda: self.now))
        for module in launched, requests:
            monkeypatch.setattr(module, "Senders", lambda *_: senders)
        monkeypatch.setattr(launched, "atexit", SimpleNamespace(register=id, unregister=id))

    def open(self, launch=None):
        tickets = self.tickets
        board = SimpleNamespace(
            patiently=lambda call, *arguments: call(*arguments),
            places=lambda _: SimpleNamespace(init=id, available=lambda: self.workers - len(self.ends)),
            arrivals=SimpleNamespace(get=lambda: self.arrivals),
            launches=SimpleNamespace(
                keys=tickets.keys, merge_all=tickets.update, remove=lambda key: tickets.pop(key, 0)
            ),
        )
        self.fleet = launched.LaunchedFleet(self.workers, dict, board, launch or self.accept)
        return self

    def accept(self, event):
        self.accepted += 1
        self.queue.append((self.now + self.wait, event["ticket"]))

    def run(self, seconds, step=0.05, calls=10**6):
        end = self.now + seconds
        while self.now < end:
            self.now += step
            self.ends = [at for at in self.ends if at > self.now]
            ready = [job for job in self.queue if job[0] <= self.now] if len(self.ends) < self.room else []
            for job in (ready if self.is_fair else ready[::-1])[: self.room - len(self.ends)]:
                self.queue.remove(job)
                self.ends += [self.now + self.life] * (len(self.ends) < self.workers)
                self.tickets.pop(job[1], None)
                self.arrivals += 1
            self.fleet.tend(calls)
            due, self.jobs = (
                [job for job in self.jobs if job[0] <= self.now],
                [job for job in self.jobs if job[0] > self.now],
            )
            for _, job, *arguments in due:
                job(*arguments)
            self.longest_queue = max(self.longest_queue, len(self.queue))


def test_six_thousand_are_asked_for_in_a_few_steps(monkeypatch):
    platform = Platform(monkeypatch, 6000, wait=5).open()
    platform.run(1)
    assert platform.accepted == 6000


def test_no_more_are_launched_than_have_work(monkeypatch):
    platform = Platform(monkeypatch, 6000).open()
    platform.run(5, calls=0)
    assert platform.accepted == 0
    platform.run(100, calls=7)
    assert platform.accepted == 7


def test_workers_are_replaced_as_their_lives_end(monkeypatch):
    platform = Platform(monkeypatch, 100, life=60).open()
    platform.run(630, step=0.5)
    assert (len(platform.ends), platform.accepted) == (100, 1100)


@pytest.mark.parametrize(("workers", "wait"), [(4, 300), (8, 10 * HOUR), (600, 10 * HOUR)])
def test_a_slow_queue_neither_fails_the_run_nor_multiplies_the_jobs(monkeypatch, caplog, workers, wait):
    platform = Platform(monkeypatch, workers, wait=wait, life=HOUR).open()
    platform.run(wait + 700, step=10)
    assert len(platform.ends) == workers
    assert platform.accepted <= 2 * workers
    assert "may be in the platform's queue" in caplog.text
    assert len(caplog.records) < 15


@pytest.mark.parametrize("is_fair", [True, False])
def test_a_platform_that_runs_a_tenth_and_queues_the_rest_is_kept_full(monkeypatch, is_fair):
    platform = Platform(monkeypatch, 600, room=60, is_fair=is_fair).open()
    platform.run(5 * HOUR, step=5)
    assert len(platform.ends) == 60
    assert platform.longest_queue <= 2 * 600


def test_a_platform_that_runs_a_tenth_and_refuses_the_rest_is_kept_full_and_seldom_asked(monkeypatch, caplog):
    def launch(event):
        asked.append(event)
        if len(platform.ends) + len(platform.queue) >= 60:
            raise OSError("too many requests")
        platform.accept(event)

    asked, platform = [], Platform(monkeypatch, 600, life=300)
    platform.open(launch).run(910)
    assert (len(platform.ends), platform.accepted) == (60, 240)
    assert len(asked) < 400
    assert 0 < len(caplog.records) <= 16


def test_a_platform_that_takes_a_hundred_a_second_gets_nearly_that(monkeypatch):
    def launch(event):
        asked.append(event)
        if platform.accepted >= 100 * (platform.now + 1):
            raise OSError("too many requests")
        platform.accept(event)

    asked, platform = [], Platform(monkeypatch, 3000)
    platform.open(launch).run(32)
    assert platform.accepted == 3000
    assert len(asked) < 1.1 * 3000


def test_a_few_refusals_among_many_launches_hardly_slow_them(monkeypatch):
    def launch(event):
        if dice.random() < 0.1:
            raise OSError("try again")
        platform.accept(event)

    dice, platform = random.Random(1), Platform(monkeypatch, 6000, wait=60)
    platform.open(launch).run(10)
    assert platform.accepted == 6000


@pytest.mark.parametrize("latency", [0, 2])
def test_refusals_fail_the_run_however_long_they_take(monkeypatch, latency):
    def launch(_):
        raise OSError("no such queue")

    with pytest.raises(BrokenExecutor, match=r"8 launches in a row .*no such queue"):
        Platform(monkeypatch, 100, latency=latency).open(launch).run(60)


def test_refusals_do_not_fail_a_run_whose_other_jobs_wait(monkeypatch):
    def launch(event):
        if len(platform.queue) >= 10:
            raise OSError("too many jobs")
        platform.accept(event)

    platform = Platform(monkeypatch, 100, wait=2 * HOUR)
    platform.open(launch).run(2 * HOUR + 60, step=1)
    assert len(platform.ends) == 10


@pytest.mark.parametrize("workers", [1, 400])
def test_lost_launches_are_made_up_for(monkeypatch, workers):
    def launch(event):
        asked.append(event)
        if len(asked) > 1 and dice.random() > 0.2:
            platform.accept(event)

    asked, dice, platform = [], random.Random(1), Platform(monkeypatch, workers, life=HOUR)
    platform.open(launch).run(300, step=0.5)
    assert len(platform.ends) == platform.accepted == workers


def test_launches_that_are_all_late_do_not_fail_a_run(monkeypatch):
    platform = Platform(monkeypatch, 1, wait=31, life=0.1).open()  # No look at the places finds one at work.
    platform.fleet._places.available = lambda: 1
    platform.run(HOUR, step=0.5)
    assert 100 < platform.arrivals <= platform.accepted < 130
    platform.run(24 * HOUR, step=10)


def test_nor_does_a_day_in_which_only_launches_that_were_given_up_bring_workers(monkeypatch):
    platform = Platform(monkeypatch, 1, wait=20 * HOUR, life=0.1).open()
    platform.fleet._places.available = lambda: 1
    platform.run(25 * HOUR, step=10)
    assert platform.arrivals


def test_launches_that_never_bring_a_worker_fail_the_run_after_a_day(monkeypatch):
    platform = Platform(monkeypatch, 4, wait=float("inf")).open()
    platform.run(23 * HOUR, step=60)
    with pytest.raises(BrokenExecutor, match="for a day"):
        platform.run(2 * HOUR, step=60)


class Watched(Launcher):
    most_in_request, sees_its_queue = 1000, True

    def __init__(self, platform, cause=None):
        self.platform, self.cause, self.withdrawn = platform, cause, 0

    def start(self, event, request, count):
        for index in range(count):
            self.platform.accept({"ticket": ticket_of(request, index)})

    def failures(self, event, fleet, tickets):
        return dict.fromkeys(tickets, self.cause) if self.cause else {}

    def withdraw(self, fleet):
        self.withdrawn += 1


def test_a_queue_that_can_be_seen_gets_each_job_once_and_loses_them_at_the_end(monkeypatch):
    platform = Platform(monkeypatch, 100, wait=50 * HOUR)
    platform.open(launcher := Watched(platform)).run(48 * HOUR, step=60)
    platform.fleet.stop()
    platform.fleet.stop()
    assert (platform.accepted, launcher.withdrawn) == (100, 1)


def test_workers_that_cannot_start_are_tried_again_singly_and_then_fail_the_run(monkeypatch):
    platform = Platform(monkeypatch, 100, wait=float("inf"))
    with pytest.raises(BrokenExecutor, match="3 launches in a row have failed, and the last found no image"):
        platform.open(Watched(platform, "found no image")).run(60)
    assert platform.accepted == 102


def test_a_fleet_fills_once_its_workers_can_start(monkeypatch):
    platform = Platform(monkeypatch, 100, wait=float("inf"))
    platform.open(launcher := Watched(platform, "found no image")).run(1.2)
    platform.wait, launcher.cause = 1, None
    platform.run(5)
    assert (len(platform.ends), platform.accepted) == (100, 200)
