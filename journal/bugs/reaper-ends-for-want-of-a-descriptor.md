# The reaper of standbys ended for want of a descriptor

**Found by** the tester of clients and connectors, as a lead with no case. It was never released.

**How it showed.** One `EMFILE` while a child waited to be reaped ended the thread, and later standbys stayed zombies.

**Cause.** Only two kinds of `OSError` were expected.

**Fix.** Any ends that one look, and the next comes a second later.

**Test.** `test_reaping_outlasts_a_lack_of_descriptors` fails without it.
