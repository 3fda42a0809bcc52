# A call got a script's class half reset, or before it had its hash

**Found by** the independent test of the clients, in `clients/class-is-half-reset-between-calls` and `clients/dict-loses-keys-in-workers-first-call`.

**How it showed.** A lazily loaded table was empty after each worker's first call. A dict with keys of a frozen dataclass was empty in each worker's first call only.

**Cause.** A worker keeps one class and fills it for each call. Filling reset the table, but left the flag that a call had added. And the first filling comes after the class's own state has been built, with keys hashed by identity.

**Fix.** Filling removes all that calls have added. A call that has given a class its `__hash__` is loaded again.

**Cost.** Such a class makes each worker load one call twice.

**Test.** The ingredients "a lazy class" and "keys of the script's class" in `tests/like_a_pool.py`.
