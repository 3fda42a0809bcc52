# Rounds of 256 KiB and more

A round of 6,000 workers with 256 KiB of doubles took about 1,000 ms, against the prototype's 400. The relays used 5,550 ms of CPU:
1,627 to add, 779 to hash and 552 to copy. The last third of the round came after the last merge.

Figures marked *busy* are from three nodes of 3 cores on a loaded machine with AVX-512. Those marked *quiet* are from three nodes of 4
cores on one with AVX2. Unless said otherwise, settings took turns round by round within one run.

## What each change gave

| Change | Measured by itself |
|---|---|
| A term's range is found from the upper halves of its doubles | Adding went from 1.46 to 0.63 ns an element with `UseAVX=2`, and joining three totals from 5.9 to 3.1 (float32: 4.8 to 2.1). Adding was unchanged with AVX-512. |
| Sockets with bulk stand in line, and are read straight into the frame's array | Busy, separate runs: copying went from about 210 ms a round to none, and hashing from 200-260 to 154. |
| Arrivals do not narrow the log's window | Busy: 438 to 356 ms after the last merge, over 6 and 5 rounds whose ranges overlap. |
| Totals leave key by key | Quiet: the round went from 908 to 722 ms, and its end from 320 to 58. Busy: 1,152 to 924. |
| Equally rare keys are asked for one after another | Quiet: 812 to 777 ms, over 12 rounds each. |
| A worker that asks for room counts as coming, and its cohort is held for up to 4 s | Not timed alone. Before it, a busy round of 1 MiB logged 444 totals for 256 keys. |
| The Java client encodes a lent array in the socket's buffer | One copy fewer; not timed alone. |

The first was invisible where the adder was written. C2 vectorizes a minimum of longs only with AVX-512, so time every kernel with `-XX:UseAVX=2` too.
Longs (0.18 ns an element) and float32 (0.49) were already added by vector instructions.

## Key by key

Frames are not split. A chain's `ROOM_WANTED` lists a label for each key, and the frame's place in the window's line is set by how often its
rarest label has been announced in this round. That needs no history. Once every missing worker has announced, a pile that none of them names
is offered ahead. The primary pulls it when the offers speak for the whole fleet, so 256 keys still make 256 totals. A key that some home lacks
waits for the round's end.

The first version could hang. Only a pile's home ended its wait at the primary, so if that home died, its members' copies waited for ever. An independent
test on real nodes found it. The stories had missed it twice over: their one lonely key never went ahead, and its home was also its primary. A probe or a
time limit now ends the wait.

| Planted bug | `AgendaStoriesTest` |
|---|---|
| The primary does not wait for the other homes | Caught |
| A key that is still expected goes ahead | Caught |
| The end of a hold is ignored; a dead member's pile stays | Both passed at first, which showed that the lonely key never went ahead. Both are now caught. |

## What gave nothing

| Tried | Result |
|---|---|
| One pass with the Vector API | 0.50 ns an element against 0.63 in the cache with AVX2. Over 256 cold keys, with AVX-512, 1.26 against 1.22. Not worth an incubating module. |
| A log window of 12 or 16 MiB, and more batches under way | Quiet: 773 against 722 ms. Busy: no gain. |
| A home's window of 16 MiB | Quiet: 735 against 722. |
| Eight times as many results sent in a turn | Quiet: 860 against 722. |
| Four relays on four cores, once totals leave early | Quiet, one run each: 767 against 764. |
| Only one CRC for lent arrays | Not kept: it would undo [an earlier choice](lending.md). CRC-32 takes 0.72 ns an element with AVX2, and CRC-32C 0.33. |

## Where it stands

All on the quiet machine, and all short of their targets:

| | Before | After | Target |
|---|---|---|---|
| 256 KiB | 950-1,030 | 764-784 | 490 |
| 1 MiB, one run | | 3,406 | 1,900 |
| 256 KiB beside 20,000 small calls a second, one run each: their p99; the round; elections | 626; 2,468; 10 | 107; 1,095; 0 | 25; 490; 0 |

The nodes now use about 6,400 ms of CPU a round beside the compiler's 300 to 700, and that alone fills twelve cores for 560 ms. The relays have 3,800, near the
prototype's whole. The rest carries 256 totals and a thousand batches of claims: node threads 730, links 470, logs 430, adders 370, followers 230, and snapshots and the
collector 250. The prototype does that in about 400.
