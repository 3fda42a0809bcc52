# Lending arrays, and the Java client's cost for a round

## The problem

The client encoded each call's arrays at once and kept the copy until the answer. With 6,000 workers in one process, a
round of 256 KiB kept 3 GB alive, and `bench round` reported 25 to 37 s where a heap touched in advance gave 1.8 s.

## Lending

A lent array is encoded when its frame is written, and again for a resend. A caller that changes it too early would get
another sum than it asked for, or two copies of one call that differ. Three answers were weighed, and the last built:

- A rule in the manual leaves a silently wrong answer.
- One checksum of the whole array needs state across writes, as a socket takes a frame in parts and the rest is encoded again.
- A CRC-32C of each 16 KiB, taken when the call is made, lets any part be encoded and checked alone. No changed byte leaves.

A block goes through a buffer of the thread's, since Java 17 has no checksum over a `double[]`. The checksums take 2.6% of
the generator's CPU in an allreduce of 32 KiB, and 0.5% in a round of 4 KiB. Calls with under 2 KiB of arrays are still
copied; that limit is an estimate. A change escaped with a chance of 1 in 2^32, so a CRC-32 was added beside it, which makes that 2^64.

A mismatch found in mid-frame closes the connection, which is the only way to take a frame back. The call fails, and the
others are sent again. A call can also outlive its request: a wait that was given up is still resent, and a named call is
kept for its repeat. So a request that does not succeed takes a copy as it ends, and the caller has its array back.

A blocking chain does not lend by itself, because its code may fill one array anew between two calls.

## Lending was not enough

With arrays lent, the heap still grew to 8 GB in four rounds of 256 KiB: every young collection promoted all of eden.
We saw two causes and fixed them together, so their shares are not known.

- A request that has waited is in the old generation. When it ends it is garbage, but keeps its result alive until a full
  collection. The client now clears its own references, and `bench` empties the future after checking it.
- A link read 128 KiB at each turn, so thousands of replies could be half read at once. It now reads on while its buffer fills.

After that the heap stayed at 850 MB, and pauses fell from 3 s to under 70 ms. Rounds took 2.4 to 4.4 s, against 3.7 to 8.9.

## Less work for each call

An operation carries its names and nature, which were parsed from its bytes at each use. A frame is one buffer with the large
parts spliced in. The tables of calls, frames and counts are flatter. A long reply of doubles is read into its final array.

These were measured together with lending, alternately, with 6,000 workers on 16 I/O threads and a young generation of
512 MB. The machine had a load of 50 to 60 on 32 cores, so times are rough, and CPU is given against that of the I/O threads' system calls.

| Three runs each, of doubles | Before | After |
|---|---|---|
| `round`, 4 KiB: KiB allocated for a worker's round | 20, 22, 22 | 11, 11, 11 |
| I/O threads' CPU outside system calls | 0.86, 0.84, 0.83 | 0.69, 0.71, 0.69 |
| The collector's CPU | 0.16, 0.16, 0.14 | 0.07, 0.05, 0.05 |
| Median ms | 177, 184, 179 | 249, 228, 149 |
| `allreduce`, 32 KiB: KiB allocated | 69, 83, 70 | 31, 36, 34 |
| The collector's CPU | 0.29, 0.86, 0.80 | 0.16, 0.15, 0.14 |
| Median ms | 406, 971, 1,266 | 105, 138, 143 |

The small round's time shows no gain, and needs a quiet machine. System calls are 57% of its I/O threads' time. The rest is
spread thinly over what look like first touches of each client's objects, so flatter tables gained less than we expected.
The alarms are still a `TreeSet`: it takes about 2% here, and is used by the second, not by the call.
