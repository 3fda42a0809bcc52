# A module that was saved during the call that imported it was never checked again

**Found by** the tester of clients and connectors, in the case `u-clients-edit-during-call-blinds-worker`, at 04da412d5.

**How it showed.** The worker answered 7 through all later reloads, where the driver had 70, 700 and 7000.

**Cause.** A file that was newer than its call's start got a digest that matched every other, for the worker's life.

**Fix.** Since 7a71f40af, each version is noted as it is imported.

**Test.** `test_a_worker_follows_a_module_that_was_saved_during_the_call_that_imported_it` fails on 04da412d5's sources.
