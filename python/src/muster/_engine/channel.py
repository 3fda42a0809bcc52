"""One connection to a node, without its socket."""

from __future__ import annotations

from collections import deque

from .._errors import Status
from .._typing import TYPE_CHECKING, Protocol
from .._wire import frames
from .._wire.primitives import MAX_FRAME_BYTES, MalformedError, Reader, varint
from .eras import EraWatch, SeenEras
from .timing import NEVER

if TYPE_CHECKING:
    from .calls import GeneratedId
    from .settings import Settings

_MAX_FIRST_FRAME_BYTES = 1 << 20
#: What a node needs of a call that it must refuse for its size.
_START_BYTES = 16 << 10
_GATHERED_BYTES = 64 << 10
_CONGESTED_BYTES = 256 << 10
#: Enough of a reply to say which call it answers.
_HEAD_BYTES = 32
_TOO_LARGE = frames.Result(Status.NO_ANSWER, "the result does not fit in this process's memory")


class Keeper(Protocol):
    """Hears what becomes of a connection."""

    def heard(self, channel: Channel, now: float) -> None: ...
    def welcomed(self, channel: Channel, welcome: frames.Welcome, now: float) -> None: ...
    def invited(self, address: str) -> None: ...

    def told_to_move(self, channel: Channel, nodes: list[str], now: float) -> None: ...
    def echoed(self, client_id: bytes) -> None: ...
    def told_of_strangers(self, strangers: list[str]) -> None: ...
    def refused(self, channel: Channel, status: Status, message: str, now: float) -> None: ...
    def failed(self, channel: Channel, reason: str, now: float) -> None: ...


class Sender(Protocol):
    """Hears what becomes of the calls that it sends."""

    settings: Settings
    seen_eras: SeenEras

    def known_namespace(self) -> int: ...
    def replied(self, request_id: int, result: frames.Result, now: float, frame_bytes: int = 0) -> None: ...

    def part_replied(self, request_id: int, place: int, result: frames.Result, now: float) -> None: ...
    def held_in_line(self, now: float) -> None: ...
    def fail_all(self, why: str) -> None: ...
    def refuse_all(self, status: Status, message: str) -> None: ...


class Channel:
    """Holds the bytes to be sent, cuts the bytes received into frames, and hands those on."""

    def __init__(self, address: str, keeper: Keeper, sender: Sender, now: float) -> None:
        self.address = address
        self.opened_at = now
        self.open = True
        #: Set by the node's welcome.
        self.id: GeneratedId | None = None
        self.reached_address = address
        #: If the welcome names another address, this may be a load balancer's, and lead elsewhere next time.
        self.is_indirect = False
        #: Whether the connection before it has echoed its id. A snapshot's clones share that, so just one can hear it.
        self.is_heir = False
        self.sent_bytes = 0
        self.welcomed_at = 0.0
        self.cluster_time = 0
        self.cluster_time_at = 0.0
        self._is_doubted = False
        self.has_room_for_bulk = False
        self._room_asked = False
        self._most_frame_bytes = MAX_FRAME_BYTES
        self.output: deque[bytes] = deque()
        #: The unfilled end of a frame that has partly arrived. Receive straight into it, then call `filled`.
        self.gap: memoryview | None = None
        #: Kept from frame to frame, since fresh memory costs more than the copy into it.
        self._buffer = bytearray()
        self._partial = memoryview(self._buffer)
        self._partial_head = b""
        self._bytes_to_skip = 0
        self._output_bytes = 0
        self.keeper = keeper
        self._sender = sender
        self._eras = EraWatch(sender.seen_eras, lambda question: self.send(question.frame(sender.known_namespace())))

    def doubt(self) -> None:
        """After a pause, replies may have waited for any length of time. Only a pong then says what time it is."""
        self._is_doubted = True
        self.cluster_time_at = -NEVER

    def is_congested(self) -> bool:
        return self._output_bytes > _CONGESTED_BYTES

    def send(self, head: bytes, rest: bytes = b"") -> None:
        if len(head) + len(rest) - 4 > self._most_frame_bytes:
            start = (head + rest[:_START_BYTES])[4 : 4 + _START_BYTES]
            head, rest = frames.frame(frames.START, varint(len(head) + len(rest) - 4) + start), b""
        self._output_bytes += len(head) + len(rest)
        self.sent_bytes += len(head) + len(rest)
        if len(rest) < _GATHERED_BYTES:
            self.output.append(head + rest)
        else:
            self.output += head, rest

    def ask_for_room(self, frame_bytes: int, labels: bytes) -> None:
        if not self._room_asked:
            self._room_asked = True
            self.send(frames.frame(frames.ROOM_WANTED, varint(frame_bytes) + labels))

    def give_up_room(self) -> None:
        """The room has been filled, or is no longer wanted. An answer that is still to come must be waited for."""
        if self.has_room_for_bulk:
            self._room_asked = self.has_room_for_bulk = False

    def take_output(self) -> bytes:
        """Small frames share a write, and large ones are not copied."""
        output = self.output
        data = output.popleft()
        if output and len(data) < _GATHERED_BYTES:
            parts = [data]
            while output and len(output[0]) < _GATHERED_BYTES:
                parts.append(output.popleft())
            data = b"".join(parts)
        self._output_bytes -= len(data)
        return data

    def received(self, data: bytes, now: float) -> None:
        self.keeper.heard(self, now)
        data = self._partial_head + data
        view = memoryview(data)
        start, total = self._bytes_to_skip, len(data)
        while self.open and total - start >= 4:
            size = int.from_bytes(data[start : start + 4], "little")
            start += 4
            if not 0 < size <= (_MAX_FIRST_FRAME_BYTES if self.id is None else MAX_FRAME_BYTES):
                self._reject(f"a frame claims {size} bytes", now)
            elif start + size <= total:
                self._dispatch(view[start : start + size], now)
            elif total - start < _HEAD_BYTES:
                start -= 4
                break
            else:
                self._begin_large_frame(view[start:], size, now)
            start += size
        self._partial_head = data[start:]
        self._bytes_to_skip = max(0, start - total) if self.gap is None else 0

    def _begin_large_frame(self, head: memoryview, size: int, now: float) -> None:
        try:
            if size > len(self._buffer):
                self._buffer = bytearray(size)
        except MemoryError:
            self._dispatch(head, now, fits=False)
        else:
            self._partial = memoryview(self._buffer)[:size]
            self._partial[: len(head)] = head
            self.gap = self._partial[len(head) :]

    def filled(self, count: int, now: float) -> None:
        assert self.gap is not None
        self.keeper.heard(self, now)
        self.gap = self.gap[count:] or None
        if self.gap is None:
            self._dispatch(self._partial, now)

    def _dispatch(self, frame: memoryview, now: float, fits: bool = True) -> None:
        keeper, sender = self.keeper, self._sender
        frame_type, reader = frame[0], Reader(frame, 1)
        try:
            if frame_type != frames.GOODBYE and (frame_type == frames.WELCOME) != (self.id is None):
                raise MalformedError(f"a frame of type {frame_type} is out of place")
            if frame_type == frames.REPLY:
                request_id = reader.varint()
                self.cluster_time, self.cluster_time_at = reader.varint(), -NEVER if self._is_doubted else now
                self._replied(request_id, self._read_result(reader, fits), now, len(frame))
            elif frame_type == frames.REACHED:
                self._eras.on_reached(reader)
            elif frame_type == frames.ERA_END:
                self._eras.on_end(reader, now)
            elif frame_type == frames.ADDRESSES:
                keeper.told_of_strangers(frames.read_nodes(reader))
            elif frame_type == frames.PART:
                request_id, place = reader.varint(), reader.varint()
                self._part_replied(request_id, place, self._read_result(reader, fits), now)
            elif frame_type == frames.PONG:
                self.cluster_time, self.cluster_time_at, self._is_doubted = reader.varint(), now, False
                if reader.byte():
                    sender.held_in_line(now)
            elif frame_type == frames.ECHO:
                keeper.echoed(bytes(reader.raw(16)))
            elif frame_type == frames.ROOM:
                self.has_room_for_bulk = True
                if reader.has_more():
                    self._most_frame_bytes = reader.varint()
            elif frame_type == frames.WELCOME:
                welcome = frames.read_welcome(reader)
                self.is_indirect = welcome.sender not in (None, self.address, self.reached_address)
                keeper.welcomed(self, welcome, now)
            elif frame_type == frames.MOVE_ON:
                keeper.told_to_move(self, frames.read_nodes(reader) if reader.has_more() else [], now)
            elif frame_type == frames.INVITATION:
                keeper.invited(reader.text())
            elif frame_type == frames.GOODBYE:
                status, message, *_ = frames.read_result(reader, None)
                keeper.refused(self, status, frames.clarify(message), now)
            else:
                raise MalformedError(f"unknown frame type {frame_type}")
        except MalformedError as error:
            self._reject(str(error), now)

    def _replied(self, request_id: int, result: frames.Result, now: float, frame_bytes: int) -> None:
        if self._eras.must_hold(request_id):
            self._eras.hold(request_id, lambda later: self._sender.replied(request_id, result, later, frame_bytes))
        else:
            self._sender.replied(request_id, result, now, frame_bytes)

    def _part_replied(self, request_id: int, place: int, result: frames.Result, now: float) -> None:
        if self._eras.must_hold(request_id):
            self._eras.hold(request_id, lambda later: self._sender.part_replied(request_id, place, result, later))
        else:
            self._sender.part_replied(request_id, place, result, now)

    def _read_result(self, reader: Reader, fits: bool) -> frames.Result:
        """An exception here would drop the connection, and the call would be sent again for the same result."""
        try:
            return frames.read_result(reader, self._sender.settings.numpy()) if fits else _TOO_LARGE
        except MemoryError:
            return _TOO_LARGE

    def _reject(self, why: str, now: float) -> None:
        self.keeper.failed(self, f"it does not speak Muster's protocol ({why})", now)
