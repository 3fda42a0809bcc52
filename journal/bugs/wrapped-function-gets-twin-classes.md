# A wrapped function got a twin of its class

**Found by** the independent test of the fixes of runs, before any release had the bug.

**How it showed.** In a function wrapped by `joblib.wrap_non_picklable_objects`, a member of the script's enum was not equal to itself, so results were silently wrong.

**Cause.** Calls left out the random id by which cloudpickle tracks a class, so that a later driver would make equal pickles. Any other cloudpickle of the class then made a second one.

**Fix.** The ids travel beside the pickle, outside its digest. A worker on a thread of the driver so gets the original class, and does not set its attributes.

**Tests.** `test_other_cloudpickles_of_a_class_mean_the_same_class` and `test_a_worker_on_a_thread_neither_twins_nor_overwrites_the_drivers_class` in `python/tests/test_run_calls.py`.
