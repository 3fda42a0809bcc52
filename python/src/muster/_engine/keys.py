"""What a named client has done since its last numbered call, which the next one's fingerprint covers."""

from __future__ import annotations

from collections import Counter

#: What a key stands for.
STEP, TASKS_DONE, TASKS_FAILED = b"\0", b"\1", b"\2"
#: The words that divide a checkpoint's keys.
_LOOP, _RECEIVE, _SPENT = 0, 1, 2


def key_of(kind: bytes, name: str) -> int:
    from hashlib import sha256

    return int.from_bytes(sha256(kind + name.encode()).digest()[:8], "little")


class Keys:
    """Which steps fall inside a loop, or while an item is held, depends on timing. So beside those, no steps count."""

    has_loop = has_receive = False

    def __init__(self) -> None:
        self.steps: set[int] = set()
        self.loop_ends: set[int] = set()

    def update(self, other: Keys | None) -> None:
        if other is not None:
            self.steps |= other.steps
            self.loop_ends |= other.loop_ends
            self.has_loop |= other.has_loop
            self.has_receive |= other.has_receive

    def copy(self) -> Keys:
        keys = Keys()
        keys.update(self)
        return keys

    def context(self) -> int:
        return 0 if self.has_receive else sum(self.loop_ends if self.has_loop else self.steps) % (1 << 64)

    def encode(self, spent_attempts: Counter[int]) -> bytes:
        words = sorted(self.steps)
        if self.has_receive:
            words.append(_RECEIVE)
        if self.has_loop:
            words += _LOOP, *sorted(self.loop_ends)
        if spent_attempts:
            words += _SPENT, *sorted(spent_attempts.elements())
        return b"".join(word.to_bytes(8, "little") for word in words)

    @staticmethod
    def decode(encoded: bytes) -> tuple[Keys, Counter[int]]:
        steps: list[int] = []
        part, parts = steps, dict[int, list[int]]()
        for at in range(0, len(encoded), 8):
            word = int.from_bytes(encoded[at : at + 8], "little")
            if word in (_LOOP, _RECEIVE, _SPENT):
                part = parts[word] = []
            else:
                part.append(word)
        keys = Keys()
        keys.steps, keys.loop_ends = set(steps), set(parts.get(_LOOP, ()))
        keys.has_loop, keys.has_receive = _LOOP in parts, _RECEIVE in parts
        return keys, Counter(parts.get(_SPENT, ()))
