# `muster call` gave up on a deployed type's wait after 5 s

**Found by** the second independent test of the clients and connectors.

**How it showed.** The command exited with 3, and its call, which cannot be withdrawn, swallowed the next job.

**Cause.** The command knew waits by a list of built-in methods' names.

**Fix.** For a deployed type it asks the object's group for the method's kind. At first that needed an operator's token, and with a worker's every deployed method was taken for a wait, so a
script could hang where it used to exit with 3. Any token may now read `$range SLOT waits TYPE METHOD`, which tells no more than a call would.
Reads are not logged, so it needs no gate. **Cost:** one more connection and read for such a call, unless `--timeout` is given.

**Tests.** `ShellScriptsIT.aDeployedWaitHasNoTimeout` and `SecurityIT.withAnyTokenOnlyADeployedWaitLacksTheDefaultTimeout`.
