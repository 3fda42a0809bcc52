# A call that failed for its module's version had first been made

**Found by** the tester of clients and connectors, in the case `u-clients-call-with-wrong-module-still-writes`, at 04da412d5.

**How it showed.** The future got `ImportError`, but the call's set of tasks was done with 10,000 where the driver's code gives 10.

**Cause.** A worker compared versions only after the call.

**Fix.** Since 7a71f40af, a worker refuses to import the other version, so none of its code runs. The case's script now waits for ever, since it waits for the set before it looks at the failed future.

**Test.** `test_a_call_that_meets_another_version_is_not_made` fails on 04da412d5's sources.
