# A worker kept an attribute that the driver had removed from a class

**Found by** the independent test of clients, in the case `worker-keeps-removed-class-attribute`.

**How it showed.** After a patch of a class in `__main__` had ended, a call gave 150 where the driver got 3.

**Cause.** A worker keeps one copy of each class, and each call only set that copy's attributes.

**Fix.** A call first removes those that the last one brought and it lacks.

**Tests.** `test_a_call_does_not_see_an_attribute_that_its_class_has_lost` in `python/tests/test_run_drivers.py`.
