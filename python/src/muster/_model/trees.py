"""A fitted tree as plain arrays, and its bytes in a saved model."""

from __future__ import annotations

from typing import Any, NamedTuple

import numpy

from .._forest.rows import Array

#: The fields of a node in their saved order, under scikit-learn's names.
FIELDS = {
    "left_child": "<i4",
    "right_child": "<i4",
    "feature": "<i4",
    "threshold": "<f8",
    "missing_go_to_left": "u1",
    "impurity": "<f8",
    "n_node_samples": "<i8",
    "weighted_n_node_samples": "<f8",
}
_NODE_BYTES = sum(numpy.dtype(dtype).itemsize for dtype in FIELDS.values())
_HEAD_BYTES = 16


class Tree(NamedTuple):
    seed: int
    depth: int
    #: Gives an array for each of the fields. A leaf's children are negative, and others follow their parents.
    nodes: Any
    #: By node: each class's share, or the mean target.
    values: Array

    def to_bytes(self) -> bytes:
        columns = [numpy.ascontiguousarray(self.nodes[name], dtype) for name, dtype in FIELDS.items()]
        head, values = numpy.array([self.seed, self.depth], "<i8"), numpy.ascontiguousarray(self.values, "<f8")
        return b"".join(part.data for part in (head, *columns, values))

    @staticmethod
    def from_bytes(data: Any, features: int, width: int) -> Tree:
        """Loops follow a tree's numbers unchecked, so it refuses any that lead outside the tree or the row."""
        count, surplus = divmod(len(data) - _HEAD_BYTES, _NODE_BYTES + 8 * width)
        if count < 1 or surplus:
            raise ValueError("a tree has the wrong length")
        nodes, start = {}, _HEAD_BYTES
        for name, dtype in FIELDS.items():
            nodes[name] = numpy.frombuffer(data, dtype, count, start)
            start += nodes[name].nbytes
        splits = numpy.flatnonzero(nodes["left_child"] != -1)
        left, right, feature = (nodes[name][splits] for name in ("left_child", "right_child", "feature"))
        is_inside = (numpy.minimum(left, right) > splits) & (numpy.maximum(left, right) < count)
        if not (is_inside & (feature >= 0) & (feature < features)).all():
            raise ValueError("a tree names a node or a feature that does not exist")
        seed, depth = numpy.frombuffer(data, "<i8", 2).tolist()
        return Tree(seed, depth, nodes, numpy.frombuffer(data, "<f8", count * width, start).reshape(count, width))
