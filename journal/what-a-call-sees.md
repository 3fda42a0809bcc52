# What a call sees of its driver

## The problem

An independent test ran ordinary programs under `run.executor` and under `ProcessPoolExecutor`. Eight gave other answers, with no error. A pool's workers get the driver's state by forking, or by running its script again. A run's workers do neither.

## Options

| Option | Verdict |
|---|---|
| Fork the workers | Not built. The driver has threads, and launched workers cannot fork from it. |
| Run the script in each worker, as `spawn` does | Not built. Every script would need a guard, and a notebook has no script. |
| Send all the variables of the program's modules | Not built. A module that loads lazily would get its flag without its connection, and each worker the driver's host name. |
| Refuse a call if any such variable has changed | Not built. Every cache and counter would stop a program that works. |
| Send the assignments that can be told to be the driver's choice | Built, and undone: see below. |
| **Send only what the process as a whole has: folder, path, command line, environment and `decimal` context** | Built. |

## What travels, and how

- The folder, path and kind of arrays are in the setting, which many calls share.
- The command line and changes to the environment may be secrets, and settings are stored in the cluster. So the driver appends them to an unnamed file that its local workers inherit, and the setting has only their place. A run with no local workers has the command line in its setting.
- The command line is not in a call's digest, or a restart with `--resume` would reuse nothing. The worker's `sys.argv` notes whether anything has read past the program's name, and only then does an outcome depend on it.
- The `decimal` context belongs to a thread, so it travels in each call.

## Carrying assignments to modules, which was undone

Commits 5237954bc and 586857e89 have the code. It worked like this:

- Assignments to modules' variables travel in each call, since a loop may change them for each. As each of the program's own modules has been imported, its variables are noted, and whatever differs later has been assigned.
  An object in the importing frame's variables tells when that frame ends, without a wrapper that would shift warnings. A worker imports each module with the values that the driver's import of it saw, so `from config import RATE` gives the same in both.
- Small dicts, lists and sets of plain data are copied at the import too, and a worker changes its own in place. One that the module's functions may change counts as a cache, and stays behind.
- A variable stays behind if the code suggests that each process builds it for itself: a function that is more than a setter assigns it with `global`, a function tests it and then assigns it, or it is assigned beside a value that cannot travel.

A new independent test of runs broke it within minutes, in four ways:

| Program | Result | 0.7.0 |
|---|---|---|
| The driver uses a lazily loading module once. Its flag is set in another function, by a setter, in a dict, or after a local import. | The flag travelled without its table, and calls gave `[0, 0]` for `[4, 9]`. | Right |
| A call sets `config.RATE` and then imports a module, or plug-ins register as they are imported. | The import put the driver's value back: `[2, 20, 30]` for `[10, 20, 30]`. | Right |
| A sweep assigns one array after another. | Every second one got the first value's address, and was missed. | None travelled |
| `config.DTYPE = numpy.float32`, `config.RATE = args.rate` after `default=config.RATE`, or an import on a call's thread | The setting stayed behind. | None travelled |

Each had a patch, but the first has no cure: whether a variable is a setting or a process's own state is in its author's mind, and any reading of bytecode is a guess. A wrong guess broke programs that 0.7.0 got right, with no error,
and no user could tell from the manual which way it would go. It also cost over half the rate of calls in a program with many modules. So the whole mechanism is deleted.

The old bug is open again: nothing that a driver does to a module reaches its calls. That rule is at least the same for every program, and the manual gives it with what to write instead.
`test_a_drivers_assignment_to_a_module_reaches_calls` is expected to fail. The programs of the first two rows are tests in `test_run_surroundings.py`.

The check for [swapped folders](bugs/swapped-folder-runs-other-code.md) had borrowed the noted variables. It now has its own note, made once by `import muster`, of earlier modules' numbers and short texts.

### What it cost

The old and the new code took turns, three times each, on three cores of a busy machine. The first three rows are from `python/bench/executor.py --workers 8 --count 20000`.
The others are from a driver that has imported 200 modules of its own with 2,200 variables in all, and maps 20,000 empty calls over two workers.

| | Before | After |
|---|---|---|
| Empty calls a second, by `submit` | 11,700-13,500 | 11,300-11,700 |
| The driver's CPU for each, µs | 50-54 | 57-60 |
| The workers' CPU for each, µs | 44-46 | 54-56 |
| With those modules, calls a second | 9,500-9,700 | 3,800-4,100 |
| The driver's CPU for each, µs | 81-86 | 206-223 |
| CPU to import one such module, µs | 180-283 | 732-1,026 |

Each `submit` looks at every such variable, since Python tells nobody of an assignment to a module. Comparing their `id`s took 276-319 µs for each call, so small values are now held and compared by identity.

## What the rest costs

By the same method, with 0.7.0's client and the present one against one new node, while the whole test suite kept the machine's load near 100. The last row has 1,500 calls that draw from an imported `numpy.random.normal`.

| | 0.7.0 | Now |
|---|---|---|
| Empty calls a second, by `submit` | 12,100-13,600 | 10,300-13,900 |
| And by `map` | 10,900-13,600 | 9,700-10,700 |
| The driver's CPU for each by `submit`, µs | 51-57 | 51-69 |
| The workers' CPU for each by `submit`, µs | 42-47 | 53-63 |
| With 200 modules, calls a second | 8,500-9,900 | 8,300-10,200 |
| Calls that draw, a second | 2,200-2,500 | 1,900-2,600 |
