# `muster call` gave up on a deployed type's wait after 5 s

**Found by** the second independent test of the clients and connectors.

**How it showed.** The command exited with 3, and its call, which cannot be withdrawn, swallowed the next job.

**Cause.** The command knew waits by a list of built-in methods' names.

**Fix.** For a deployed type it asks the object's group for the method's kind. A worker's token may not ask, and then the method is taken for a wait,
which can only cost a timeout. **Cost:** one more connection and read for such a call, unless `--timeout` is given.

**Test.** `ShellScriptsIT.aDeployedWaitHasNoTimeout`.
