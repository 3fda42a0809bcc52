"""What a chain says of its keys when it asks for room."""

from muster._wire import frames
from muster._wire.primitives import text

MERGE = text("map") + text("stats") + text("merge") + b"\5" + text("sums") + b"\3\2"
WAIT = text("barrier") + text("step") + text("await")


def test_a_merge_before_a_barrier_has_the_label_that_nodes_give_it() -> None:
    assert frames.labels([MERGE, WAIT, MERGE]) == (0xC1C5CC58).to_bytes(4, "little")


def test_there_are_none_without_a_barrier_or_for_too_many_calls() -> None:
    assert frames.labels([MERGE]) == b""
    assert len(frames.labels([MERGE] * 16 + [WAIT])) == 64
    assert frames.labels([MERGE] * 17 + [WAIT]) == b""
