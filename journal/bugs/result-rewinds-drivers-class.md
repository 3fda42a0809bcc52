# A result overwrote its class in the driver

**Found by** the independent test of what Muster assumes of outside libraries, in its case `field/result-rewinds-drivers-class`.

**How it showed.** Once a result of a class in the driver's script had arrived, the class's methods saw old globals, and its attributes went back.

**Cause.** cloudpickle sends such a class by value in both directions, and sets all its attributes when it loads one that it knows.

**Fix.** The driver names its classes, and results carry only the names. A shared value's classes travel with each call, so they do not rewind the
worker's either. The names are not random, so a restarted driver can now reuse such calls' results. A worker's copy of a class also has its slots,
without which instances came back with the wrong kind of state.

**What failed.** Giving every copy its slots broke `typing.NamedTuple`, which refuses them.

**Tests.** `test_a_result_leaves_its_class_alone_and_a_call_gets_the_class_as_it_is` and `test_an_instance_with_slots_comes_back_whole` in
`python/tests/test_run_calls.py`.
