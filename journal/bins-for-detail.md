# Bins for features whose detail matters

## The problem

A feature had 255 bins unless it looked like a code. Levels are the default above 67 million cells, so one more row could take R² from 0.94 to 0.09.

## The options

These are R² of eight trees, over two seeds, on 100,000 to 200,000 rows unless the table says otherwise.

| Table | Exact | 255 bins | 4,095 for all | By signs |
|---|---|---|---|---|
| Two features 0.3% apart | 0.932 | 0.094 | 0.933, with up to 65,535 | 0.933 |
| 3% apart, among twelve | 0.970 | 0.771 | 0.966 | 0.967 |
| A ratio near 1 | 0.957 | 0.624 | 0.947 | 0.952 |
| What a total's parts leave unexplained | 0.763 | 0.624 | 0.757 | 0.761 |
| An even map of 3,000 streets | 0.736 | 0.598 | 0.732 | 0.734 |
| The same in twenty towns | 0.732 | 0.318 | 0.727 | 0.730 |
| A band of 0.6% in which another feature has a slope | 0.817 | 0.594 | 0.808 | 0.809 |
| Two noisy features, 10,000 rows | 0.221 | 0.151 | 0.214 | 0.219 |
| The same, 600,000 rows | 0.233 | 0.356 | 0.200 | 0.356 |
| A plain table | 0.588 | 0.588 | 0.591 | 0.588 |

Wide bins for all would double every table's bytes, and took half as long again on the plain one. So `_forest/detail.py` looks for signs: a feature whose ranks follow another's, one that is nearly a sum of others,
and one along which the target's mean or spread jumps. A small table gets a bin for each value.

The first version compared only 256 and 2,048 stretches, and only their means. It missed the even map and the band with a slope. With fewer than 48 stretches, a smooth curve passed for jumps.

No sign shows a band that only turns another feature's effect round. Inside such a band the accuracy is 0.17, against an exact forest's 1.00. A pilot tree's residuals would show it, and were not tried, since the workers would wait for the pilot.

## The fullest bin

Halving the fullest bins left some with 3.6 times a bin's share, and the test's bound of 3 held only by its seed. A bin that needs three pieces is now cut at a third.
No bin is then fuller than if the free edges alone had been spread evenly, which is under 3, and the test runs 40 seeds.

## What it costs

`python/bench/forest.py million --files 8 --workers 3 --trees 12` has the night's columns. It ran three times alternately, on four cores of a busy machine.

| | 0.7.0 | Now |
|---|---|---|
| Choosing the edges, which does not grow with the rows | 0.23 to 0.34 s | 0.47 to 0.75 s |
| Growing the trees | 1.4 to 1.8 s | 1.7 to 2.0 s |
| The whole fit, with the round's other changes | 4.8 to 6.2 s | 6.0 to 6.5 s |
| Bytes in storage | 181 to 184 MB | The same |

None of its features gets wide bins. A table of 10,000 rows and 28 features has twice the bytes, and took 0.2 s of CPU against 0.1. With 100 classes it took 0.9 against 0.3.
