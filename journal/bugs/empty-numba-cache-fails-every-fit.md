# A damaged file in Numba's cache failed every fit

**Found by** the independent test of outside libraries and platforms (`field/empty-numba-cache-fails-every-fit`).

**How it showed.** Once a file was empty, as after a power cut, each fit by levels raised a bare `EOFError`.

**Cause.** Numba does not sync its files, and does not take an unreadable one for a miss. Nor does it check that a file holds the code for the types
that its index says, which two writers can mix up.

**Fix.** Both are misses now, and the kernel is compiled and stored again. Numba has no public way to choose a kernel's cache, so the test also checks
that ours is in use.

**Tests.** `test_a_kernel_whose_cache_is_damaged_is_compiled_again`.
