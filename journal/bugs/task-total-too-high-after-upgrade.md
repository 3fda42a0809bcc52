# A total of 410 tasks' writes, where 400 were expected, was the checker's mistake

**Found by** the independent test of the operator's tools, after a direct upgrade from 0.2.0 with a set half done.

**Cause.** The sets had 16 tasks each. For 0.2.0 alone, the checker took the index of the last set that had begun as the number of sets.
So it expected 25 sets' writes, and left out those of the half-done one.

**How it was settled.** The run's folders were not kept, so it was repeated with a count for each task, in a map and in a deployed object.
Five upgrades, after stops and after kills, left 17 sets half done. With the last set left out, totals were up to 16 too high, as in the
report. Once that set had been run again, no task had counted twice. Nine sets were aborted because an attempt had been cut off, as the
changelog says. In the other 11 series of sets, every total was exact.

**Fix.** None is needed in the product.
