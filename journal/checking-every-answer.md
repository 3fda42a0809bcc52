# Checking every answer without keeping it

**Problem.** A bench must check every answer, run for 30 minutes at millions of calls a second, and do so from many load
machines whose clocks differ. At 4 million calls a second, 30 minutes is 7.2 billion answers.

**Options.** Only the last was built; the figures for the others are arithmetic.

| Option | Memory for that run | Across machines |
|---|---|---|
| Keep every answer and sort at the end | 58 GB | All of it must be sent to one machine |
| A bit for each counter value | 900 MB | The same for each machine |
| A window of out-of-order values above a contiguous prefix | Small | Fails: each machine sees a sparse subset, so the prefix never advances |
| Sums of hashes | 16 bytes a counter, 40 a map key | Four numbers from each machine for each kind of object |

The hashes of the values handed out must sum to the hashes of 1 to the final value. Merges use a linear hash, so the hash of
a total is the total of the hashes. In `round` all draws follow from the seed, so every machine computes what a read must
return, and checking one costs a dot product.

**What it gives up.** A sum says that something is wrong but not what, and one call with an unknown outcome voids it. So each
answer is also checked on arrival against the highest earlier answer and the number of writes sent, and a table of the last
million or so values names a repeat at once. Real-time order between two machines' calls is not checked.

**Cost.** Against an in-process stub that answers at once, on 16 cores, `hot` with all checks ran at 17.5 million calls a
second in closed loop, and paced 1 million a second at p99 0.3 ms (one run each). With a warm-up of 2 s instead of 3, one
paced run had p99 29 ms, so a short warm-up may measure the generator's own start.
