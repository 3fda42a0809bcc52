# One thread's `import numpy` broke the other threads' calls

**Found by** the independent test of the Python client.

**How it showed.** Four threads ran tasks whose body imported NumPy, and 15 of 20 workers died of an `AttributeError`.

**Cause.** The client took any module in `sys.modules` for a whole one.

**Fix.** NumPy counts as imported once its import has finished. Waiting for that was rejected, since a reply is read in a turn, and the
importing thread may need one.

**Test.** `test_arrays.py::test_calls_go_on_while_another_thread_imports_numpy`.

**Case.** `python/numpy-import-kills-client`.
