# Three leads about modules, which were left as they are

**Found by** the tester of clients and connectors, each once and with no case.

- After `reload(model)` alone, a module that ran `from model import K` keeps the old value in the driver, and a new worker has the new one. No file holds the driver's mixture, so no worker could import it.
  `ProcessPoolExecutor` with spawned workers does the same. Refusing every call after any reload would break the usual case, in which nothing was copied.
- A restarted driver reuses results after an edit of a file that its call executes without putting it in `sys.modules`. That is a file that a call reads, which runs.md leaves to the caller.
- Calls that each put another file into `sys.modules` under a name that the driver has too get `ImportError`. The worker then does have another version of that module.
