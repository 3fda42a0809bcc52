"""What a named client has done since its last numbered call, which the next one's fingerprint covers."""

from __future__ import annotations

from collections import Counter

#: What a key stands for.
STEP, TASKS_DONE, TASKS_FAILED = b"\0", b"\1", b"\2"
#: The words that divide a checkpoint's keys.
_RECEIVE, _SPENT = 1, 2


def digest_of(kind: bytes, name: str) -> bytes:
    from hashlib import sha256

    return sha256(kind + name.encode()).digest()


def key_of(kind: bytes, name: str) -> int:
    return int.from_bytes(digest_of(kind, name)[:8], "little")


class Keys:
    """Which steps come while another job holds an item depends on timing. So beside a keyed receive, none count."""

    has_receive = False

    def __init__(self) -> None:
        #: Of steps, and of the ends of loops.
        self.passed: set[int] = set()

    def update(self, other: Keys | None) -> None:
        if other is not None:
            self.passed |= other.passed
            self.has_receive |= other.has_receive

    def copy(self) -> Keys:
        keys = Keys()
        keys.update(self)
        return keys

    def context(self) -> int:
        return 0 if self.has_receive else sum(self.passed) % (1 << 64)

    def encode(self, spent_attempts: Counter[int]) -> bytes:
        words = sorted(self.passed)
        if self.has_receive:
            words.append(_RECEIVE)
        if spent_attempts:
            words += _SPENT, *sorted(spent_attempts.elements())
        return b"".join(word.to_bytes(8, "little") for word in words)

    @staticmethod
    def decode(encoded: bytes) -> tuple[Keys, Counter[int]]:
        words = [int.from_bytes(encoded[at : at + 8], "little") for at in range(0, len(encoded), 8)]
        end = words.index(_SPENT) if _SPENT in words else len(words)
        keys = Keys()
        keys.passed, keys.has_receive = set(words[:end]) - {_RECEIVE}, _RECEIVE in words
        return keys, Counter(words[end + 1 :])
