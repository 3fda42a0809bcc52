"""Every value comes back as it went in, or is refused by name."""

import math
import struct
from array import array

import numpy
import pytest
from conftest import fails_with, output_of, python

from muster import DidNotHappenError, Sparse, Status
from muster._wire import values
from muster._wire.primitives import Reader

TYPES = pytest.mark.parametrize(
    "dtype", ["bool", "int8", "uint8", "int16", "uint16", "int32", "int64", "float32", "float64"]
)


def sample(dtype, shape):
    return (numpy.arange(math.prod(shape)) % 5 * (25 if "int8" in dtype else 100.25)).astype(dtype).reshape(shape)


def assert_same(actual, expected):
    numpy.testing.assert_array_equal(actual, expected, strict=True)
    assert actual.dtype.type is expected.dtype.type


@TYPES
@pytest.mark.parametrize("shape", [(), (0,), (7,), (2, 3), (3, 0, 2), (2, 1, 4)], ids=str)
def test_an_array_keeps_its_type_and_shape_with_numpy_and_without(dtype, shape):
    value = sample(dtype, shape)
    encoded = values.encode([value])
    assert len(encoded) <= value.nbytes + 7
    decoded = values.read(Reader(encoded), numpy)
    assert_same(decoded, value)
    assert decoded.flags.behaved
    plain = values.read(Reader(encoded), None)
    assert numpy.asarray(plain).shape == shape
    assert numpy.asarray(plain).tolist() == value.tolist()
    assert values.encode([plain]) == encoded


@TYPES
def test_the_order_in_memory_does_not_matter(dtype):
    value = sample(dtype, (4, 6))
    for view in (
        numpy.asfortranarray(value),
        value.T,
        value[::-1, ::2],
        value[:, 1],
        numpy.broadcast_to(value[0], (2, 6)),
    ):
        assert_same(values.read(Reader(values.encode([view])), numpy), view)


@pytest.mark.parametrize(
    ("value", "same"),
    [
        (numpy.arange(10, dtype="int32")[::-3], array("i", [9, 6, 3, 0])),
        (numpy.array([0.5], "float32"), array("f", [0.5])),
        (numpy.array([2**63 - 1]), array("l", [2**63 - 1])),
        (Sparse(9, numpy.array([3], "uint16"), numpy.array([5])), Sparse(9, array("b", [3]), array("q", [5]))),
        (Sparse(9, array("b", [3]), numpy.array([5], "int32")), Sparse(9, array("b", [3]), array("q", [5]))),
        (Sparse(9, array("b", [3]), array("f", [0.5])), Sparse(9, array("b", [3]), numpy.array([0.5]))),
        ([numpy.int8(-3), numpy.float32(0.5), numpy.bool_(True)], [-3, 0.5, True]),
        (memoryview(b"abcd")[::2], bytearray(b"ac")),
        (struct.unpack("<d", b"\xff" * 8)[0], float("nan")),
    ],
)
def test_equal_values_are_equal_bytes(value, same):
    assert values.encode([value]) == values.encode([same])


@pytest.mark.parametrize(
    ("value", "name"),
    [
        *((numpy.zeros(2, dtype), dtype) for dtype in ["uint32", "uint64", "float16", "complex128", ">i4"]),
        (numpy.zeros(2, "datetime64[s]"), "datetime64"),
        (numpy.array([None]), "object"),
        (numpy.ma.array([1, 2], mask=[0, 1]), "MaskedArray"),
        (numpy.zeros(2).view(numpy.recarray), "recarray"),
        (numpy.timedelta64(1, "s"), "timedelta64"),
        (array("Q", [1]), "'Q'"),
        (memoryview(array("I", [1])), "'I'"),
        ((1, 2), "tuple"),
        (Sparse(5, array("q", [1]), numpy.array([1j])), "complex"),
        (Sparse(5, array("q", [1]), numpy.array([2**63], "uint64")), "64 signed bits"),
        (Sparse(5, numpy.array([True]), numpy.array([1])), "bool"),
        (Sparse(5, array("Q", [2**63]), array("q", [1])), "64 signed bits"),
        (Sparse(5, array("q", [1, 2]), array("q", [1])), "one index for each value"),
        (Sparse(5, [1], [1]), "list"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_value_that_would_come_back_different_is_refused_by_name(value, name):
    with pytest.raises(DidNotHappenError, match=name) as refusal:
        values.encode([value])
    assert refusal.value.status == Status.BAD_ARGUMENT


@pytest.mark.parametrize("shape", [(16 << 20) + 1, (16384, 1025), (0, 1 << 40)], ids=str)
def test_an_array_over_the_limit_is_refused(shape):
    with fails_with(DidNotHappenError, Status.TOO_LARGE):
        values.encode([numpy.zeros(shape, bool)])


def test_arrays_are_stored_and_merged(client):
    arrays = client.map("arrays")
    for dtype in "int32", "int64", "float32", "float64":
        value = sample(dtype, (3, 40))
        arrays.put(dtype, value)
        assert_same(arrays.merge_and_get(dtype, value), value + value)
    arrays.merge("mask", numpy.array([True, False, False]), "max")
    arrays.merge("mask", numpy.array([False, False, True]), "max")
    assert numpy.array([10, 20, 30])[arrays.get("mask")].tolist() == [10, 30]
    with fails_with(DidNotHappenError, Status.BAD_ARGUMENT):
        arrays.merge("float32", sample("float32", (40, 3)))


@pytest.mark.parametrize("length", [3, 300])
@pytest.mark.parametrize("dtype", ["int8", "uint8", "int16", "uint16"])
def test_small_integers_keep_their_type_except_in_a_sum(client, dtype, length):
    limits, arrays = numpy.iinfo(dtype), client.map("arrays")
    first, second = numpy.random.default_rng(2).integers(limits.min, limits.max, (2, length), dtype, True)
    for how, expected in ("sum", first.astype("int64") + second), ("min", numpy.minimum(first, second)):
        arrays.merge(how, first, how)
        assert_same(arrays.merge_and_get(how, second, how), expected)
    arrays.put("kept", first)
    assert arrays.compare_and_set("kept", first, second)
    assert arrays.compare_and_set("min", numpy.minimum(first, second), first)
    assert_same(arrays.get("kept"), second)


def test_a_floating_sum_is_what_fsum_gives(client):
    random = numpy.random.default_rng(1)
    terms = random.normal(size=(30, 100)) * 10.0 ** random.integers(-30, 30, (30, 100))
    for term in terms:
        client.map("sums").merge("k", term)
    assert client.map("sums").get("k").tolist() == [math.fsum(column) for column in terms.T]


def test_calls_go_on_while_another_thread_imports_numpy(run, tmp_path):
    (tmp_path / "numpy.py").write_text("import __main__\n__main__.importing.set()\n__main__.finished.wait()\n")
    program = f"""
import array, sys, threading, muster
sys.path.insert(0, {str(tmp_path)!r})
importing, finished = threading.Event(), threading.Event()
threading.Thread(target=__import__, args=["numpy"], daemon=True).start()
importing.wait()
with muster.Client(namespace={run!r}) as client:
    assert client.map("m").merge_and_get("key", array.array("d", [1])) == array.array("d", [1])
    client.value("v").set([{{"nested": 1}}])
"""
    output_of(python("-c", program))


@pytest.mark.xfail(strict=True, raises=DidNotHappenError, reason="clients widen the term, and the key stays narrow")
def test_a_key_that_was_set_to_narrow_integers_takes_the_sum_of_more(client):
    client.map("counts").set("root", numpy.zeros(3, "uint8"))
    client.map("counts").merge("root", numpy.ones(3, "uint8"))
    assert client.map("counts").get("root").tolist() == [1, 1, 1]
