# Every call drew the same random numbers

**Found by** the independent test of the clients, in `clients/calls-draw-the-same-random-numbers`.

**How it showed.** After `from random import random`, 200 calls gave one draw. So did NumPy's and SciPy's functions.

**Cause.** Those are methods of hidden generators, and a script's function goes by value with its globals. So each call got the driver's state, which never advanced. A generator in the script's own global had the same fate.

**Fix.** `_run/generators.py` pickles the libraries' generators by name, and `dataclasses.MISSING` too. A worker keeps a script's global generator for as long as the driver's is unchanged, as a forked pool does. One that is an argument is still copied.

**Cost.** Calls that drew from a seeded global generator now depend on their worker's earlier calls, as in a pool.

**Test.** The two ingredients of generators in `tests/like_a_pool.py`.
