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
| **Send what can be told to be the driver's choice** | Built. |

## What travels, and how

- The folder, path, command line and kind of arrays are in the setting, which many calls share.
- Changes to the environment may be secrets, and settings are stored in the cluster. So the driver appends them to an unnamed file that its local workers inherit, and the setting has only their place.
- The command line is not in a call's digest, or a restart with `--resume` would reuse nothing. The worker's `sys.argv` notes whether anything has read past the program's name, and only then does an outcome depend on it.
- Assignments to modules' variables travel in each call, since a loop may change them for each. As each of the program's own modules has been imported, its variables are noted, and whatever differs later has been assigned.
  An object in the importing frame's variables tells when that frame ends, without a wrapper that would shift warnings. A worker imports each module with the values that the driver's import of it saw, so `from config import RATE` gives the same in both.
- Small dicts, lists and sets of plain data are copied at the import too, and a worker changes its own in place. One that the module's functions may change counts as a cache, and stays behind.
- A variable stays behind if the code suggests that each process builds it for itself: a function that is more than a setter assigns it with `global`, a function tests it and then assigns it, or it is assigned beside a value that cannot travel.

## What still stays behind

A change inside a module's class, object or large container is not seen. That would take a deep copy of every module's data at its import, in every program that imports `muster`.
Replaced functions and libraries' options are not looked at either. The manual lists what a call sees, and `test_a_change_inside_a_modules_object_reaches_calls` is expected to fail.

## Cost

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
