# A pool's process kept a withdrawn token

**Found by** the independent test of the Python client.

**How it showed.** The workers' token was replaced as the manual says. The driver went on, and every job in its process pool failed.

**Cause.** A process reused its first copy of a client for every later pickle, whatever token that held.

**Fix.** A copy gets an earlier one's connection only if their tokens and authorities are the same.

**Test.** `test_pickling.py::test_a_copy_presents_the_token_that_its_pickle_holds`.

**Case.** `python/pool-keeps-withdrawn-token`.
