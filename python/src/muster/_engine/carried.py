"""The finished calls of chains that a checkpoint gave up halfway, which must not be made again when one is repeated."""

from __future__ import annotations

from .._typing import Any
from .calls import Call
from .positions import READS

#: Each is a chain's digest, and then the place and the result of each call that had succeeded.
Carried = list[list[Any]]


def carried_by(calls: list[Call]) -> Carried:
    return [
        [_digest(call), *(item for done in sorted(call.progress.results.items()) for item in done)]
        for call in calls
        if call.progress is not None and _effects_done(call).difference(READS)
    ]


def would_carry_lease(call: Call) -> bool:
    """A result that a checkpoint carries is never confirmed, so it must not say that a lease is held."""
    effects = _effects_done(call)
    return bool(effects.difference(READS) and effects.intersection(("acquire", "renew")))


def take_up(carried: Carried, chain: Call) -> None:
    digest = _digest(chain)
    for index, (its_digest, *done) in enumerate(carried):
        if its_digest == digest and chain.progress is not None:
            chain.progress.begin_with(dict(zip(done[::2], done[1::2])))
            del carried[index]
            return


def saved_form(state: bytes, carried: Carried) -> object:
    return [state, *carried] if carried else state


def parts_of(saved: Any) -> tuple[bytes, Carried]:
    return (saved[0], saved[1:]) if isinstance(saved, list) else (saved, [])


def _effects_done(call: Call) -> set[str]:
    return set() if call.progress is None else {call.links[place].effect for place in call.progress.results}


def _digest(chain: Call) -> bytes:
    from hashlib import sha256

    return sha256(b"".join(link.operation for link in chain.links)).digest()
