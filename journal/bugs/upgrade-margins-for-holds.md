# Could an upgrade misjudge a hold of 0.3.0?

**Found by** the project, whose [margins](../upgrade-trial.md#what-counts-as-a-guess) were argued, but not proved.

Release 0.3.0 granted a hold if each map that it showed took at most 8,192 bytes. An upgrade goes ahead only if its own figure is far from that. By
0.3.0's source, the margins hold, so the code is unchanged. That release counted 112 bytes for a map, and for each entry 12, its key, and the greater of its value's heap and weight.

| The upgrade says | Why that is so |
|---|---|
| Refused, if half of the data passes the limit | The data counts 36 for an entry, its key and its weight. Every value took at least 16 bytes, so half of that is never more than 0.3.0's count. |
| Granted, if a map with no arrays or sums takes half the limit | Only a count has two forms, which differ by 16 bytes at most. Its entry takes at least 28. |
| Granted, if any other takes a quarter | Arrays are counted as if merged into. A snapshot keeps a sum's number of layers, even if they have cancelled, so a sum of up to 63 elements keeps its size. A longer one takes at least 1,368 bytes once it has layers, so only one fits. |

That one sum, of n elements and L lower layers, takes at least 344 + 16n + 80L once loaded, of the 1,924 bytes that the map leaves it. Each layer took at most 8n more
before. With n from 64 on, 8nL stays under 3,300. Even if all else had doubled, the map took under 7,400 bytes.

**Measured.** The jar of 0.3.0 built and saved 15,120 sums, of 1 to 140 doubles and 1 to 36 terms far apart, which were kept, cancelled or cut by a `min`. This release loaded
them. Of those that then took at most 2,048 bytes, the largest had taken 6,264, and the greatest ratio was 3.07. Every short sum kept its size.

**A wrong guess.** We first took cancelled layers to vanish from a snapshot, and refused every hold on a map of four floats or more. Running 0.3.0's code showed that they stay.

**Tests.** `OldPipelinesTest` holds each side of the margins.
