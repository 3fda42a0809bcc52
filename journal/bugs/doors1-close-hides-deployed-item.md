# `close` dropped what a given-up deployed wait had taken

**Found by** the second independent test of the clients and connectors.

**How it showed.** A deployed `take` missed its deadline, a job came for it, and `close` was clean.

**Cause.** `close` undid only built-in takes and acquires, and left deployed waits in their objects.

**Fix.** It ends an unnamed client's deployed waits with a limit of 0, and throws with the result of any that changed its object. A `poll`
that was given up is kept and put back like a `take`.

**Cost.** Closing waits for those answers.

**Tests.** `ResumedWaitsTest.closingEndsADeployedWaitAndHandsOverWhatItTook` and `GivenUpWaitsTest`.

**In Python.** The same rule, which the trace "closing ends a deployed wait, and reports one that changed something" shows.
