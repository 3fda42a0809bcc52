# Sums that stay packed

## The problem

A key held eight bytes for each element from its first merge on, and staging reserved twice that for every batch. The histograms of
`letters` are 0.2% nonzero at their last level, so in the lab's run of 0.4.0 that forest took 70 s and 17 workers died of `FULL`. A total
also became dense on its way, and was read back dense.

Times below are from an AMD EPYC that was shared and busy (load 30 to 45 on 32 cores). Those of loops are the best of many, under a node's flags.

## What a key holds

| Option | Why not, or why |
|---|---|
| Unpack on arrival | In the lab, packing only the merges left `letters` at 24 s, with 10 workers dying. |
| A list of whole arrays that point into the log entry, folded all at once | No copy, but one small call would fold up to 64 MB, and one hot corner would make a huge shape dense. Not built. |
| Always packed: folding packs the terms into one again | The least memory, and snapshots need no copying. But a hot key would leave garbage for every merge, and a one-element `max` would cost a block. Not built. |
| **For each block, terms until they weigh what its elements would, and then dense for good** | Chosen. |

The rule has one merit that decided it: folding integers never adds memory. So a merge of integers reserves its packed bytes whatever the
key holds, and a staged write's room stays right however many other batches are applied first. The price is one copy of each term,
which was 0.7 s of 41 s of the nodes' CPU outside the compiler in `bench levels --level 11`. Folding a floating sum does add a second layer, which is
reserved then.

A total and a snapshot are the same terms, so the old codec of layers is now only in `compat`. An error layer goes as float32 with
exceptions, which is still 12 bytes an element. The first design had one array for each layer. Terms by block replaced it, since a pile can
then widen, or grow a third layer, in one block alone, and is written in one pass.

Reading kept terms adds them into a temporary block. Where they give under a 16th of the elements, only the union of their places is added:
eight terms at 0.2% read in 0.15 ns an element, where eight at 16% took 3.8.

## The loops

| ns an element, 4,096 hot doubles | Add an operand | Apply a total |
|---|---|---|
| 0.4.0 | 0.31-0.42 | 1.06-1.46 |
| One fused loop that leaves its residue, which is then compared with zeros | 0.73-0.78 | 1.19-1.34 |
| **Bounds prove that there is no residue, now also for totals** | 0.39-0.56 | 1.00-1.27 |

The guess that the check would be as cheap as the bounds was wrong. Alone, the copy costs 0.08, the scan for bounds 0.10, the loop with two stores
0.19, that with three 0.28, and each comparison 0.11. So a total is read once from memory, but takes three short passes in the
first-level cache for each layer. A true single pass needs the Vector API. Applying a total of 1 MiB leaves 24 KB of garbage, and one of 4 KiB 1.3 KB.
In a round of 32 KiB all this arithmetic had 11 s of the nodes' 155 s of samples, so it is not what the round waits for.

Packing a sum that is 47% nonzero took 3.0 ns an element, much of it in allocating a list of places. Compacting a strip at a time takes 1.2, and at 16%
1.15 for 1.75. Listing a bitmap's places 16 at a time takes 0.9 ns for each at 16%, where it took 1.35. Fusing that with the addition gave 1.55 for
2.2, but needs a loop for each width, and was not kept.

The blocks cost about 200 ns for each merge: one of 64 counts takes 370 ns where it took 160. Lone merges of shorter vectors take as long as before.

## What is left

With `compare.py` on 8 cores, `letters` took 9.9, 6.6 and 5.9 s on one cluster, with no `FULL`, beside Ray's 8.1, 7.6 and 5.9. The million rows took 15.5,
12.7 and 8.8 s beside 9.0 and 7.9. Over four such forests the compiler had 73 s of the nodes' 161 s of samples, and these sums 11.

48 workers' 192 tasks of level 11 take 2.3 s and log 250 MB on all three nodes. That costs the nodes 9 s of CPU, where 6.3 was the aim. About 4 s was
adding and packing before the two changes to bitmaps, and most of it happens when a wave closes, since piles keep terms too.

## Bugs that taught something

- A total of float32 whose errors were all zero arrived as one layer of doubles, and was taken to be rounded already. A term's own type now says that.
- A total that 0.4.0 staged can be applied by an entry of this release. The rules of the entry are then not those of the bytes, and no recorded log has
  such a pair. A staged write now says which form it has.

## Planted bugs

| Bug | Unit tests | Simulator |
|---|---|---|
| A block that is left out is ignored by `min` and `max` | Caught | Seed 11, linearizability |
| Kept terms are not checked for overflow | Caught | None of 100 seeds, so it got a story, which catches it |
| A read folds its block | Caught | Seed 2, digests |
| A restored block's bound is zero | Caught | Not run |
| Every block is folded at once | Caught | Not run |
| A total is written in its own type, and does not widen | Caught | Not run |
| The bound on a second layer is 18 bits too generous | Missed, so it got a test, which catches 6 bits | Not run |
