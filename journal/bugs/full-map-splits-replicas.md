# Replicas disagreed on merges into a map at its limit

**Found by** the independent test of replicas that differ.

**How it showed.** 20 merges were confirmed, and after the primary was killed the histogram held none of them.

**Cause.** Counts lengthen unchecked, so a map can pass its 2 GiB. The general path then refused even a merge that added nothing. The quick
path never checked, and a replica takes it only if the value has been merged into since it was loaded.

**Fix.** The limit refuses only growth.

**Tests.** `FullMapTest`.

**Case.** `replicas/full-map-splits-replicas`.
