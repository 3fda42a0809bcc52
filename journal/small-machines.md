# Running every test on a small or fresh machine

**Two cores.** `scripts/check` ran two classes of tests on processes at once, on the guess that they mostly wait. On two cores that took 55 minutes and failed:
beside `FaultsIT`, the 20,000 calls of `UserTypesIT` missed their deadline. With one class at a time, that whole class takes 47 s, and everything passed at 9e0ece2b in 63 minutes.
Unit tests took 11 of them, tests on processes 30, and Python's 14. Python's still run two at once.

**No micromamba.** `python/check` then makes a virtual environment. That leaves out gevent and eventlet, which pip could not get where this was tried, so their tests are skipped unless `CI` is set.
Python 3.11.2 died of a segmentation fault when the test of interrupts raised from a tracing function under asyncio, so those two variants are skipped on 3.11 in the same way.
