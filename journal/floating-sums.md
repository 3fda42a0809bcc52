# Floating sums that do not depend on order

## The problem

Three identical runs of k-means gave three models, because a map added doubles in the order of their arrival. For the same
reason such merges could not be combined on their way to the primary: that changes the order, and so the answer. The new sum
had to give the same bits for any order and grouping, be at least as accurate as the old one, and cost less than a third of
a round of 12,000 merges of 4,096 doubles.

## The options

| Option | Reproducible because | Why not, or why |
|---|---|---|
| The plain sum | It is not | The baseline. |
| Quantised terms, as XGBoost's histograms | Terms become integers on one scale | XGBoost picks the scale from all the gradients before it adds any. A store sees them one at a time, and a histogram's elements differ in scale. Not built. |
| Binned accumulators (Demmel, Nguyen and Ahrens) | Each term is cut on a fixed grid, and only the top three bins are kept | The state has a fixed size, six words in their default. But bins never come back down: after 1e100 and -1e100, a key would lose every later 1.0, which the plain sum keeps. Only the inner loop was built. |
| Exact, in one long fixed-point number | It is exact | About 270 bytes for each element, always. Kept as the last resort of rounding. |
| **Exact, as floating-point expansions** | It is exact | Chosen. Two doubles for ordinary data, and more only where data needs them. |

An exact sum has two more merits. It is at least as accurate as the old one for every input, not only on average. And anybody can
check it: the benchmark, the simulator and users' tests compare bits with `math.fsum` or big integers, on full mantissas.

## The inner loop

A trial of the loops alone, in chunks of 1,024 on one core of an AMD EPYC with AVX-512, at about 3.3 GHz. Figures are the best
of 12 runs, in ns for each element. "Cold" reads 128 MB of operands into 256 accumulators by Zipf. The machine was shared and
busy throughout this page, so figures that go to memory vary by half from run to run.

| Loop | Hot | Cold |
|---|---|---|
| Plain, reading doubles from the bytes | 0.55 | 1.7 |
| Plain, after a block copy into a `double[]` | 0.15 | 0.8 |
| Three bins, on a grid that never moves (so less than the real thing) | 3.6 | 5.6 |
| Two layers, testing errors by their bits | 3.0 | 4.0 |
| Two layers, with the Vector API (0.7 of it is a scalar test for large terms) | 1.2 | 2.1-3.0 |
| Two layers, a pass for each, errors tested by `Arrays.equals` | 0.87 | 2.0 |
| The same in one fused pass | 0.86 | 2.0 |

Chunks of 512 and 2,048 were within the noise of 1,024.

- The first guess was that C2 would vectorise a loop that reads doubles from a byte array. It does not vectorise any loop that moves
  bits between doubles and longs, which also rules out the binned sum's trick of setting a last bit. So each chunk of an operand is
  copied into a block that stays in the first-level cache, and the loops see only `double[]`. Integers are added where they lie.
- The Vector API would be the fastest once its test for large terms were vectorised too. It is still incubating, needs a flag on
  every JVM that loads the types, and the objects are built for Java 17. Plain loops were near enough.
- **On a node, nothing was vectorised at first**: 2.6 ns hot, where the trial had 0.87. The cause was `-XX:PerMethodTrapLimit=0`, which
  nodes have for [failovers](failover.md). It leaves a null check in the loop. Reading each array's length before the loop cures it:
  0.93 against 0.14 ns for one layer, and 0.46 against 0.07 for packed bytes.

## What was shipped

From `bench/Combining.java` under a node's flags, in ns for each element, as the range of two runs where there were two. Multiply by 3.3
for cycles. The plain sum is the commit "Try the ordinary floating sum beside the exact one".

| Histogram | Add, cold | Add, hot | Write a partial | Join two | Read | Bytes on the wire at 2, 16 and 1,000 members |
|---|---|---|---|---|---|---|
| Normal doubles, plain sum | 1.5 | 0.27 | 1.1 | 1.1 | 0.4 | 8, 8, 8 |
| **Normal doubles** | 1.5-3.2 | 0.67-1.05 | 1.9-3.2 | 2.3-2.4 | 0.7 | 12, 12, 12.4 |
| Multiples of an eighth | 1.9-2.1 | 0.62-0.68 | 1.8-3.0 | 3.5-4.4 | 0.7 | 12, 12, 12 |
| Doubles over 30 powers of ten | 2.0-3.7 | 1.3-1.6 | 3.1-3.5 | 4.0-4.1 | 5.0 | 16, 24, 28 |
| Doubles over 600 powers of ten | 27-32 | 6.2-6.8 | 60-62 | 89-110 | 35 | 16, 122, 312 |
| float32, plain sum | 1.7 | 0.30 | 0.6 | 0.3 | 0.3 | 4, 4, 4 |
| float32 | 1.9-2.3 | 0.90-0.98 | 1.9-2.1 | 1.4-2.3 | 4.9 | 8, 8, 8 |
| Signed longs of 41 bits | 0.8-1.2 | 0.27-0.39 | 0.2-0.3 | 0.7-0.9 | 0.4 | 8, 8, 8 |
| 512 counts below 200 | 0.7-1.2 | 0.27-0.33 | 0.3-0.4 | 0.7 | 0.2 | 2, 2, 4 |
| Normal doubles, `-XX:UseAVX=2` | 2.7 | 1.1 | 2.6 | 3.0 | 0.8 | |
| Normal doubles, vectors of 16 bytes, as NEON has | 3.8 | 1.8 | 3.8 | 4.1 | 1.3 | |
| Normal doubles, C1 only | 14 | 9.7 | 8.8 | 12 | 3.4 | |

No ARM machine was at hand. A round adds 49 million elements, so a hot add of 2.2 cycles is 3 ms on each of 12 cores, and a cold one 6 to 13.

In `bench round --values double --bytes 32768` on three nodes, the arithmetic had 10, 12 and 14% of the nodes' CPU samples with the exact
sum, and 7 and 9% with the plain one. Round times could not be compared, as they varied from 0.26 to 1.7 s with the machine's other load. The
plain sum also failed the benchmark's check from the first round. So the exact sum is the only one.

## Details that took thought

- **On the wire**, a rounding error seldom has more than 21 significant bits, so the second layer goes as the upper halves of its doubles,
  with a list of exceptions. That makes 12 bytes where two members would take 16. A second layer of zeros is added and sent like any
  other, so that a benchmark of round numbers costs what real data does.
- **Overflow** would depend on order: 1e308 + 1e308 - 1e308. Whole multiples of 2^1020, infinities and NaNs go to a separate array, which
  is itself a sum that does not depend on order. An integer scan of the operand shows when that is needed.
- **Signed zeros** come from the first layer, which is the plain sum. An element that a sparse vector leaves out counts as 0.0. The old
  sum skipped it, which made the sign depend on whether the sparse vector came first.
- **Snapshots** were first meant to hold a canonical form of each sum. But a replica must say how much a merge will add before it makes
  it, and all must say the same, so they hold the layers as they are.
- **Integers** need no such care, only a proof that no order overflows. A partial result carries the sum of its members' magnitudes. If the
  key has no room for that, the members run one by one. The key's own bound is cached, and is computed afresh before it may refuse, since
  a restored replica's cache differs.
- **One-element `max` merges** used to visit the whole vector, as the elements left out are zeros. A flag for each chunk now says that
  zeros would change nothing there. Such a merge into 2,097,152 elements takes 4.6 µs.

## Left undone

Layers are never given back until `put`, `min`, `max` or `remove`.
Reading a float32 sum is not vectorised.

## Wide ranges

Weights such as exp(-700x) need some 20 layers. One such element gave them to its whole chunk of 1,024, and a merge reserved one. So 300
sparse merges of 200 numbers into 48 keys needed about 1.5 GB, by their 20 layers, where one layer of 77 MB had been reserved, on every replica and again at each restart.

| Option | Why not, or why |
|---|---|
| Reserve by the operands' range of exponents | Safe, but it refuses a load whose exact sums hold 2 MB of information. Not built. |
| A window of fixed-point digits for each element | The tightest form, but one number of 8 bytes can widen it by 264, and old logs must replay to the same reservations, which depend on the layers. Not built. |
| **Lower layers that list their elements** | Chosen. The layers are the same numbers in another form, so snapshots keep their bytes. A term stops in the first layer that has nothing at its place, so a merge adds one entry at most for each number given, and reserves that. |

Such a sum now takes under 19 bytes an element, and all 300 merges are made. For dense data of
wide range there is little to gain: 600 powers of ten are 250 bytes of information an element, and the layers take 312.

Entries of version 2 reserve as they did. 7,200 random totals, sparse and dense, gave the same reservations, results and snapshots
in the released jar and in this code.

The first version listed a layer's elements until half of them were set, and adding doubles over 30 powers of ten went from 1.6 to 8.7 ns,
spent in unpacking and packing half-full layers. Now a dense term that brings over 24 errors fills out one layer, which its own bytes pay
for. That gave 1.0 ns again.

## One pass

An addition took two passes of TwoSum, and a third to see that no error was left. The scan for large terms now also finds a chunk's least and
greatest magnitudes. Every sum and error is a multiple of the least term's last bit, so while a bound on the second layer is under 2^52 of
those, plain additions to it are exact. Normal doubles have about 17 bits to spare at 256 members. Round numbers gain nothing, since only
exponents are looked at.

| Hot add, ns for each element, old and new side by side on a loaded machine | Before | After |
|---|---|---|
| Normal doubles | 0.59-1.16 | 0.47 |
| Multiples of an eighth | 0.75-1.17 | 0.39 |
| float32 | 0.60-0.92 | 0.41-0.69 |

Cold figures varied fourfold between runs and show nothing. Writing a total is unchanged at 2 to 3 ns, and so are its 12 bytes: an exact sum
of normal doubles holds 9 to 10. Decoding the second layer by way of a vectorised shift was within the noise. The fingerprint is still XXH3,
since recorded calls are matched by it across an upgrade.
