# `reuse=True` gives a result that was made with another environment variable (open)

**Found by** a new independent test of runs, in `reuse-ignores-environment`.

**How it showed.** A driver with `RATE=1` crashed, and the next, with `RATE=100`, got 1.

**Cause.** A call's digest has no part for the environment, as in 0.7.0.

**Not fixed.** Comparing all variables would reuse nothing, since a job's id or a terminal's differs at every start. Noting reads of `os.environ` was not tried, and would miss compiled code's. The manual now names variables beside files.

**Test.** `test_run_surroundings.py::test_a_result_that_depends_on_a_variable_is_reused_only_with_the_same` is expected to fail.
