# A set of tasks seemed to stay `FULL` after its namespace was emptied

**Found by** the fuzzer of twins. In five programs under a quota, every rerun got `FULL` from a set, although the data that filled the quota had been deleted.

**No bug.** The fuzzer makes only two last reruns, straight after its deletes, and each ends in about 20 ms. A group hears that a namespace is within its quota again only after the
directory's next look, which comes every 40 ms. Until then it refuses a set's first claim, as it does a `put`. The refusal is not recorded, and the set keeps nothing of it.

The five records were not kept, so the fuzzer was run again on 403 programs, with kills and pauses of nodes, and told to go on.

| Test | Result |
|---|---|
| One more rerun, five seconds later | All 20 programs whose last reruns had met `FULL` finished. |
| Reruns without a pause | All 11 finished by the third. The last refused loop began 43 to 69 ms after the delete in nine, and 232 and 715 ms after it in two. |
| No name and no fault, 20 times each, at a load of about 130 | A new set was accepted after 25 to 183 ms, and a map's `set` after 38 to 132 ms. |

The manual gave that delay only for passing a quota, and now gives it for both directions.
