# Several floating allreduces at once killed small nodes

**Found by** the tester of the fixes to allreduce, in the case `v-last-float-allreduces-kill-small-nodes`. Release 0.5.0 has it too.

**How it showed.** Three nodes have heaps of 256 MiB. Twelve parties in two or four allreduces each `reduce` 15.9 MiB of doubles, while one client sets and reads a value of that size. With no fault, a node ran out of memory
after 3 and after 7 rounds, and once two did together. A node of 0.5.0 did after 4. With heaps of 512 MiB and 31.5 MiB, one did after 6.

**Cause,** from five more heap dumps. Four came from nodes in which an agent held 40 MiB of ballast, which makes the crash come within four rounds. The heap is 16 times the operand, L.
The bounds on piles and gatherings let one through whatever its size, and take that size to be L. It is far more:

| Where | Held | Counted as |
|---|---|---|
| A primary's gathering | Two parts, a sum of two layers, and a total of 1.5 L: 5.5 L | L of the gatherings' room, and the sum among the piles |
| A home's piles | A copy in pages, a second layer at the first addition, then the envelope beside them | L when the call is let in |
| Spare pages that a closed pile gave back | L | Nothing |

These come on top of what any long call has: the relay's copy, the log, the joined entry, results, and the open sums with a snapshot's copy of them.

**Fix.** An operand of over an eighth of the piles' memory, which is a 64th of the heap, and over 4 MiB, is not added up on its way (`PileMemory.mostOperandBytes`). Its home copies it once, straight into the envelope of a pile
of its own. Its primary neither holds that pile for the round nor adds it to others. The primary does the same with any offer of over twice its own bound, which covers homes with larger heaps and sparse operands with a dense sum.
Junctions add only what a primary gathers together. The rule is the same for every operator and element type, and for `merge` and `merge-all`. Tasks already had a slightly lower bound, and log contributions one by one.
No entry applies differently.

| Weighed | Verdict |
|---|---|
| Count gatherings and piles at their true size | One of each is too much, and one must always pass. |
| Send long operands whole, as plain calls | Tried. It left the emptiest heaps: 288 of 512 MiB and 188 of 256, with the ballast. But a relay cannot keep so long a waiting call, so it hands it back and the client uploads it again and again. Fewer rounds ended. |
| A bound of a 32nd of the heap | Tried with whole calls. Eight allreduces of 7.9 MiB killed a node of 256 MiB that had the ballast. |

**Measured,** one run each, on a machine at a load of 150 to 300.

| Run | Before | After |
|---|---|---|
| 256 MiB, 15.9 MiB, ballast | Two nodes died in round 2 | None in 5 rounds, and at most 243 MiB after a full collection |
| 512 MiB, 31.5 MiB, ballast | One died in round 4, and in another run in round 2 | None in 6 rounds, and at most 435 MiB |
| 256 MiB, eight allreduces of 7.9 MiB | Not run | None in 4 rounds, and at most 182 MiB |
| The case itself, on 256 MiB and on 512 MiB | One run of three on 256 MiB died, in its eleventh round | None in 12 rounds of each |

With each node killed in turn, 245 merges and 12 rounds of 9 MiB on 512 MiB gave exact totals. The heap's shares are still bounded one by one, so these figures are margins and not a proof.

**Cost,** not timed. Each party with a long operand logs its own entry, so the log grows with their number. Heaps of 4 GiB or more add up every operand as before.

**Test.** `LongOperandsTest`. Five of its six cases failed before, and the sixth guards shorter operands.
