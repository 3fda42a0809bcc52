# The targets of 0.5.0

These are three alternating runs of d6b87fd2 and of 63ffb240 with the peers, on a machine that ran nothing else. Its host withheld CPU in the first two
pairs: 223 and 91 s from the old side, and 64 and 38 from the new. The third pair was quiet. Floors are from an earlier sitting.

| Target | Now | 63ffb240 | Peer | Verdict |
|---|---|---|---|---|
| F1, first forest, s | 11.0, 9.6, 9.0 | 30.8, 26.3, 21.4 | Ray 10.9, 8.9, 7.6; Dask 26.1, 23.0, 20.4 | Within 1.3 times the second: met |
| F1, second forest | 9.6, 9.1, 7.6 | | The same | Level with Ray, within noise |
| F2, first; second | 8.4, 7.7, 7.5; 6.5, 5.8, 5.3 | | Ray 8.7, 7.7, 5.9 | Missed: 1.1 times as fast in the quiet pair |
| F3, warm nodes | 7.7 (it compiled), 4.2, 4.2 | | XGBoost 13.7, 10.2, 9.6 | Met |
| F4, s | 2.0, 2.5, 2.7, with 250 MB of log | | | Missed in time |
| R1, ms | 78, 133, 77 | 228, 100, 72 | Floor 21 | Missed, and no gain |
| R2 | 265, 207, 175 | 587, 253, 152 | Floor 48 | Missed, and 15% slower in the quiet pair |
| R3 | 969, 798, 930 | 2,150, 1,809, 1,480 | Floor 338 | Missed |

The other figures are single runs or from a busy machine, and stand in the files on [waves](waves.md), [piles](piles-and-pulls.md),
[links](turns-on-link-and-log.md), [large rounds](large-rounds.md), [small rounds](pace-of-a-small-round.md) and [slow nodes](slow-nodes.md).

The product's Java without `compat` has 114,500 lines, where the aim is under 99,800. Twelve of the seventeen classes that the data path was to replace are
gone. `FleetProgress`, `FleetShare`, `CombiningBackoff`, `LongCalls` and `Inflow` remain.

## Open failures

Of 4,000 fresh seeds, four failed. One is [fixed](repairing-sets.md#a-wrong-guess). The others replay at 353282d7.

| Seed | Cause |
|---|---|
| 730000536 | It was slow, not stuck. The log was paced to about 40 KB a second, and a crowd's merges of 196 KB were refused, handed back and sent again while their copies were being logged. |
| 730002427 | The allreduce was not at fault. A worker repeated a checkpoint that it had given up, each time with a higher serial number. It then resumed, and its own late copy superseded it. |
| 730000563 | The checker was wrong. It ordered the calls of two namespaces' namesakes in one list. |

Of 2,800 more on later builds, three failed, none with a wrong answer.

| Seed, and where it replays | Cause |
|---|---|
| 810000506 at 542a2e27 | Two copies of a folder each reached one partner, and one partner was then rebooted. It is open, and has a story that is expected to fail. |
| 820000451 at 6fd5df41 | The new workload of bulk rounds could not fit its 9 MB through a log of about 35 KB a second in three minutes. It now gets time in proportion to its bytes. |
| 820000996 at 6fd5df41 | Tasks were still finishing, at 77 s a level, behind a queue of 584 bytes. Two in five staged writes were discarded. Why was not traced, and the seed's limit stands. |
