# Several floating allreduces at once kill small nodes

**Open.** No fix has been tried, and it has no test in the suite. Release 0.5.0 has it too.

**Found by** the tester of the fixes to allreduce, in the case `v-last-float-allreduces-kill-small-nodes`.

**How it shows.** Three nodes have heaps of 256 MiB. Twelve parties in two or four allreduces each `reduce` 15.9 MiB of doubles, while one client sets and reads a value of that size. With no fault, a node ran out of memory
after 3 and after 7 rounds, and once two did together. A node of 0.5.0 did after 4. With heaps of 512 MiB and 31.5 MiB, one did after 6.

**Cause,** from two heap dumps. Five or six whole copies are held at once, each under a bound of its own, while the applier needs more. One node died in `Pieces.inOneArray`, beside 40 MiB in two writers and 15 to 23 MiB each in two
entries, a combined call and a relayed call. The other died in `FloatingChunk.copy`, which copied a sum for a snapshot, beside 31 MiB of piles, 24 in `PacedLine`, and 15 each in the log and `SharedResults`.
