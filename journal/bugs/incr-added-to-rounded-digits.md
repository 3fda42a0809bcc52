# `INCR` added to a large double's rounded digits

**Found by** reading the manual, which admitted it (A43).

**How it showed.** A value that held the double 2^62 is shown as 4611686018427388000, which is 96 too much. `INCR` added to that, and stored the sum as an exact integer.

**Fix.** From version 8, `INCR`, `INCRBY`, `DECR`, `DECRBY` and `HINCRBY` refuse a double above 2^53, and change nothing.

**What stays.** `INCRBYFLOAT` on a stored double still gives the nearest double to the decimal sum, where Redis keeps about three digits more. To keep those, the value would have to become text,
which [broke other clients' merges](doors1-float-increment-turns-sum-into-text.md). Redis's own last digits depend on its platform's `long double`.

**Test.** `RedisCallTest.noIntegerIsAddedToADoubleWhoseDigitsAreRounded`.
