"""Both packers give the published bytes, agree on any array, and refuse the same damage."""

import json
import math
from unittest import mock

import numpy
import pytest
from conftest import ROOT

from muster import DidNotHappenError, SparseArray
from muster._wire import frames, values, vectors
from muster._wire.primitives import MalformedError, Reader

PUBLISHED = json.loads((ROOT / "docs/protocol-vectors.json").read_text(encoding="utf-8"))["packed_arrays"]
SMALL_INTEGERS = ["int8", "uint8", "int16", "uint16"]
TYPES = pytest.mark.parametrize("dtype", ["bool", *SMALL_INTEGERS, "int32", "int64", "float32", "float64"])


def without_numpy():
    return mock.patch.object(vectors, "imported_numpy", return_value=None)


def plain(value):
    return values.read(Reader(values.encode([value])), None)


def assert_same_bits(actual, expected):
    actual = numpy.asarray(actual)
    assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape)
    assert actual.tobytes() == expected.tobytes()


def random_array(random, dtype, shape):
    """Each block has its own share of zeros, width and sign."""
    bits = random.integers(-(2**63), 2**63, math.prod(shape))
    for start in range(0, len(bits), 1 << 16):
        block = bits[start : start + (1 << 16)]
        block >>= max(0, 64 - random.choice([8, 16, 32, 64]) + random.integers(-1, 2))
        block[...] = abs(block) if random.random() < 0.5 else block
        block *= random.random(len(block)) < random.choice([0, 0.001, 0.05, 0.3, 0.5, 0.7, 1])
    width = numpy.dtype(dtype).itemsize
    return (bits != 0 if dtype == "bool" else bits.astype(f"i{width}").view(dtype)).reshape(shape)


def assert_packs_both_ways(value):
    encoded = values.encode([value])
    assert_same_bits(values.read(Reader(encoded), numpy), value)
    decoded = values.read(Reader(encoded), None)
    assert_same_bits(decoded, value)
    with without_numpy():
        assert values.encode([decoded]) == encoded
    return encoded


@pytest.mark.parametrize("case", PUBLISHED, ids=lambda case: case["hex"][:24])
def test_published_vectors(case):
    value = numpy.zeros(case["shape"], case["type"])
    for start, end, element in case["runs"]:
        value.flat[start:end] = element
    assert assert_packs_both_ways(value).hex() == case["hex"]


@TYPES
def test_an_array_comes_back_bit_for_bit(dtype):
    random = numpy.random.default_rng(14)
    for shape in [(3, 50_000), *((int(length),) for length in random.integers(60, 400, 200))]:
        assert_packs_both_ways(random_array(random, dtype, shape))


@TYPES
def test_strided_and_sparse_arrays_are_the_same_values_as_whole_ones(dtype):
    random = numpy.random.default_rng(15)
    for _ in range(50):
        value = random_array(random, dtype, (int(random.integers(1, 30)), 12)).T[::2]
        expected = values.encode([value.copy()])
        indices = numpy.flatnonzero(value.view(f"u{value.itemsize}"))
        sparse = SparseArray(value.shape, plain(indices), plain(value.flat[indices]))
        assert values.encode([value]) == values.encode([sparse]) == expected
        with without_numpy():
            assert values.encode([sparse]) == expected


@pytest.mark.parametrize(
    ("shape", "indices"),
    [((3, 3), [2, 1]), ((3, 3), [1, 9]), ((3, 3), [-1, 1]), ((3, 3), [1]), ((-3, -3), [0, 1]), (9, [0, 1])],
)
def test_a_sparse_array_that_names_no_array_is_refused(shape, indices):
    with pytest.raises(DidNotHappenError, match="BAD_ARGUMENT"):
        values.encode([SparseArray(shape, numpy.array(indices), numpy.ones(2))])


@pytest.mark.parametrize("dtype", SMALL_INTEGERS)
@pytest.mark.parametrize("shape", [(2, 3), (20, 30)])
def test_small_integers_are_added_as_int64(dtype, shape):
    def merge(*arguments):
        return frames.operation(frames.target("map", "m"), "merge", ("key", *arguments))

    value = numpy.random.default_rng(16).integers(-(2**15), 2**15, shape).astype(dtype)
    assert merge(value) == merge(plain(value)) == merge(value.astype("int64"))
    assert values.encode([value]) in merge(value, "max")


@TYPES
def test_damaged_bytes_are_refused_or_mean_one_array(dtype):
    random, accepted = numpy.random.default_rng(17), 0
    for _ in range(600):
        data = bytearray(values.encode([random_array(random, dtype, (int(random.integers(64, 128)),))]))
        for _ in range(random.integers(1, 3)):
            data[random.integers(1, min(len(data), random.choice([12, 999])))] ^= 1 << random.integers(8)
        try:
            decoded = values.read(Reader(data), numpy)
        except MalformedError:
            with pytest.raises(MalformedError):
                values.read(Reader(data), None)
        else:
            accepted += 1
            assert_same_bits(values.read(Reader(data), None), decoded)
    assert 10 < accepted < 400
