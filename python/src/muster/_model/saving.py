"""The file of a saved model. docs/models.md has its format, and every later release must read each version of that."""

from __future__ import annotations

import hashlib
import json
import struct
import uuid
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, Callable, NamedTuple

import numpy
import pyarrow

from .._categories.ranks import Ranks, as_bytes
from .._forest.rows import THREADS, Array
from .._lake.errors import naming
from .._release import RELEASE
from .._run.threads import map_on_threads
from .._storage import Place, url_in
from .forest import Batch, Forest, Outline
from .trees import Tree

VERSION = 2
_MAGIC = b"MUSTERFOREST"
_START = struct.Struct("<12sI")
#: The head's length and digest, and the magic again.
_END = struct.Struct("<Q32s12s")
#: Of a driver's 2 GB. A larger file's trees stay there until they are used.
_MOST_FETCHED_BYTES = 512 << 20


class Block(NamedTuple):
    start: int
    length: int
    plain_length: int
    sha256: str


def save(url: object, forest: Forest, estimator: dict[str, Any], load: Callable[[Saved], object]) -> None:
    """`estimator` is whatever else the model has, as JSON can hold it. The file takes its place only if it loads."""
    url = url_in(url, "a model's place")
    with naming(url):
        place = Place.of(url, "until refused")
        draft = place.parent / f".muster-saving-{uuid.uuid4().hex}"
        if place.details().get("type") == "directory":
            raise ValueError("it is a folder, but a model is saved as one file")
        try:
            draft.write_parts(lambda: _parts_of(forest, estimator))
            try:
                load(Saved(url, draft))
            except (TypeError, ValueError) as error:
                raise ValueError(f"the model is not saved, since it could not be loaded again: {error}") from None
            draft.replace(place)
            place.parent.sync()
        finally:
            with suppress(Exception):  # What has failed before tells more.
                draft.hasty.remove()


def _parts_of(forest: Forest, estimator: dict[str, Any]) -> Iterator[bytes]:
    outline, blocks = forest.outline, []
    columns = outline.columns_by_tree()

    def packed() -> Iterator[tuple[bytes, int, str]]:
        for batch in outline.batches:
            yield _packed(_as_json([_ranks_as_json(*own) for own in sorted(batch.categories.items())]))
        yield from forest.map(packed_tree)

    def packed_tree(number: int, tree: Tree) -> tuple[bytes, int, str]:
        data = tree.to_bytes()
        Tree.from_bytes(data, len(columns[number]), outline.width)  # A loaded model checks a tree only at its use.
        return _packed(data)

    yield _START.pack(_MAGIC, VERSION)
    start = _START.size
    for data, plain_length, digest in packed():
        blocks.append(Block(start, len(data), plain_length, digest))
        start += len(data)
        yield data
    head = _as_json(
        {
            "release": RELEASE,
            "estimator": estimator,
            "feature_count": outline.feature_count,
            "features": outline.features,
            "classes": None if outline.classes is None else array_as_json(outline.classes),
            "batches": [{"trees": own.tree_count, "categories": block} for own, block in zip(outline.batches, blocks)],
            "trees": blocks[len(outline.batches) :],
        }
    )
    yield head + _END.pack(len(head), hashlib.sha256(head).digest(), _MAGIC)


class Saved:
    """A model's file, all of which has been checked."""

    def __init__(self, url: object, draft: Place | None = None) -> None:
        self._url = url_in(url, "a model's place")
        with naming(self._url):
            self._place = draft or Place.of(self._url, "until refused")
            if not (details := self._place.details()):
                raise FileNotFoundError
            if details["type"] == "directory":
                raise ValueError("it is a folder, but a model is saved as one file")
            is_small = (details["size"] or 0) <= _MOST_FETCHED_BYTES
            self._contents = memoryview(self._place.read(details["size"])) if is_small else None
            head = self._head(details["size"] if self._contents is None else len(self._contents))
            batches = [Batch(own["trees"], self._categories(Block(*own["categories"]))) for own in head["batches"]]
            classes = head["classes"] and array_from_json(head["classes"])
            self.outline = Outline(head["feature_count"], head["features"], classes, batches)
            self.columns = self.outline.columns_by_tree()
            self.estimator: dict[str, Any] = head["estimator"]
            self._trees = [Block(*block) for block in head["trees"]]
            map_on_threads("muster-model", THREADS, lambda block: len(self._checked(block)), self._trees)

    def tree(self, number: int) -> Tree:
        with naming(self._url):
            data = self._unpacked(self._trees[number], "it has changed since the model was loaded")
            return Tree.from_bytes(data, len(self.columns[number]), self.outline.width)

    def _head(self, size: int) -> Any:
        start = bytes(self._read(0, min(size, _START.size)))
        if not _MAGIC.startswith(start[: len(_MAGIC)]):
            raise ValueError("it is not a model that save() has written")
        end = size - _END.size
        if end < _START.size:
            raise ValueError("it has been cut short")
        if (version := _START.unpack(start)[1]) not in range(1, VERSION + 1):
            raise ValueError(f"it has version {version} of the format, but release {RELEASE} reads 1 to {VERSION}")
        length, digest, magic = _END.unpack(self._read(end, _END.size))
        if magic != _MAGIC or not 0 < length <= end:
            raise ValueError("it has been cut short, or is damaged")
        return json.loads(bytes(self._checked(Block(end - length, length, length, digest.hex()))))

    def _categories(self, block: Block) -> dict[int, Ranks]:
        columns = json.loads(bytes(self._unpacked(block)))
        return {own["feature"]: _ranks_from_json(own) for own in columns}

    def _unpacked(self, block: Block, fault: str = "it is damaged") -> Any:
        return pyarrow.decompress(self._checked(block, fault), block.plain_length, "zstd")

    def _checked(self, block: Block, fault: str = "it is damaged") -> Any:
        data = self._read(block.start, block.length)
        if hashlib.sha256(data).hexdigest() != block.sha256:
            raise ValueError(fault)
        return data

    def _read(self, start: int, length: int) -> Any:
        if self._contents is None:
            return self._place.read_range(start, start + length)
        return self._contents[start : start + length]


def array_as_json(array: Array) -> dict[str, Any]:
    plain = array.astype(numpy.int64) if array.dtype.kind in "mM" else array
    # NumPy cannot parse the name of its strings of any length, and NumPy 1 lacks them.
    return {"dtype": "|O" if array.dtype.kind == "T" else array.dtype.str, "values": plain.tolist()}


def array_from_json(saved: dict[str, Any]) -> Array:
    return numpy.array(saved["values"], saved["dtype"])


def _ranks_as_json(feature: int, ranks: Ranks) -> dict[str, Any]:
    return {
        "feature": feature,
        "values": list(ranks.by_value),
        "ranks": list(ranks.by_value.values()),
        "others": ranks.of_others,
        "lookup": ranks.lookup,
        "columns": [own.astype(int).tolist() for own in ranks.table],
    }


def _ranks_from_json(saved: dict[str, Any]) -> Ranks:
    by_value = dict(zip(saved["values"], saved["ranks"]))
    return Ranks(by_value, saved["others"], saved.get("lookup", 1), as_bytes(saved.get("columns", ())))


def _packed(plain: bytes) -> tuple[bytes, int, str]:
    data = pyarrow.compress(plain, "zstd", asbytes=True)
    return data, len(plain), hashlib.sha256(data).hexdigest()


def _as_json(value: object) -> bytes:
    return json.dumps(value, separators=(",", ":"), default=numpy.generic.item).encode()
