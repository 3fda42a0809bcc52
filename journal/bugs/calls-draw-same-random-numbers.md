# Every call drew the same random numbers

**Found by** the independent test of the clients, in `clients/calls-draw-the-same-random-numbers`.

**How it showed.** After `from random import random`, 200 calls gave one draw. So did NumPy's and SciPy's functions.

**Cause.** Those are methods of hidden generators, and a script's function goes by value with its globals. So each call got the driver's state, which never advanced. A generator in the script's own global had the same fate.

**Fix.** `_run/generators.py` gives each call a stream of its own. One that is an argument is still copied. The first version [stopped seeded programs from repeating](seeded-programs-stop-repeating.md), and that file has the present design. `dataclasses.MISSING` goes by name.

**Cost.** All but the first of the calls that draw from one state of a generator get other numbers than in 0.7.0.

**Test.** The two ingredients of generators in `tests/like_a_pool.py`.
