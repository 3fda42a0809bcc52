# `muster call` printed a list of numbers as a vector

**Found by** the independent test of the clients and connectors.

**How it showed.** Python stored `{"depths": [4, 8]}`, and `compare-and-set` with what `get` had printed said false. A copy of `[9007199254740993,0.5]` rounded the long.

**Cause.** JSON's lists of numbers are read as vectors, and no form stood for such a list.

**Fix.** `{"$list": [4, 8]}` does, and a value from a `value`, `map` or `queue` is printed so. The lists that methods such as `allgather` and `receive` make, and all of `--json`, stay plain, since scripts parse those.

**Tests.** `ValueTextTest.whatIsPrintedCanBeComparedWith` and `onlyAStoredListOfNumbersIsToldFromAVector`.
