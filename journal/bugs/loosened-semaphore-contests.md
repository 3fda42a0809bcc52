# No semaphore could hang a seed

**Found by** the review of the fault tests' history.

**How it showed.** Every simulated call of a semaphore had a deadline of at most 3 s, so a rerun that would wait for ever just gave up. And the
semaphores' dice had been chosen so that no seed that had once failed drew any.

**Put back.** `SeedsTest` runs those seeds both with semaphores and without. One contest in four is played out: all its users are named, each is run three
times, and the last run has no deadline and must finish. The fault suite's `permits` has such contests too.

**What it showed.** [Two reruns could wait for each other](two-reruns-wait-for-each-others-leases.md).
