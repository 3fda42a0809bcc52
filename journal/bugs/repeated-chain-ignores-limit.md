# A chain that was repeated with a wait limit ignored it

**Found by** a reading of the clients, and then tried on real nodes.

**How it showed.** A chain with no limit missed its deadline. Its repeat, with a limit of 0.1 s, ran to its own deadline too. Single waits,
with or without a step key, ended at their limits.

**Cause.** The first copy still waited under its own limit, and the clients sent the copy that ends a wait only for single calls.

**Fix.** They send it for a chain that had a longer limit before, once each of its waits could have taken the new one.

**Cost.** Time that such a repeat spends in other calls counts against its waits.

**Tests.** `ResumedWaitsTest` and `test_given_up_waits.py`.

**What is left.** A rerun does not know an earlier run's limit, so by the code its chain waits until its deadline, with an unknown outcome.
