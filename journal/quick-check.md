# A check that fits before each commit

`scripts/check` took 11 to 13 minutes on 32 cores and an hour on two, and no test was marked as slow. Two of four runs of CI had failed on
tests that fail only now and then. The aim was two minutes on four cores.

All figures are from four cores of a machine whose load average was 35 to 150, so they are upper bounds.

## The linters

| Option | Time | Verdict |
|---|---|---|
| `mvn -Plint package` from nothing | 329 s, with 8 minutes of CPU | Too slow. A change to `protocol` recompiles, and so lints, every module. |
| Leave it to Maven's incremental build | Seconds | Wrong. Maven ignores a change of compiler flags, so a file that `./muster` has compiled is never linted. |
| Lint the files that differ from `main` | Not tried | It misses whatever is committed on `main` itself. |
| Touch the files that are newer than a stamp, and have Error Prone skip all others | About 35 s to recompile every module | Chosen. The full check touches every file, which closes the same hole there. |

The first version ran Maven with `-q`. A planted fault then failed the build without saying why, since Error Prone's findings are warnings.

## Which tests

The simulator's module and the tests on processes are left out whole, so none of their 215 classes needed a mark. Of the rest, the 29 classes that took
over about five seconds have a tag. jqwik ignores JUnit's `@Tag`, which showed when four tagged classes still ran.
Python's tests are marked by their fixtures, which left 640 of 1,370 and took 28 s on one core.

`OldLogsTest` took 112 s of CPU. The quick check runs the one of its four methods that compares every answer and snapshot.

Maven tests a module only after those that it depends on, which left cores idle for the last 90 s. So the quick unit tests run as two chains, with the same classes.
With one chain the check took 227 s, of which 88 went in building and linting after a change to `protocol` and many others. With two it took 139 s after a change to `node`.

## Cores for each stage

From 16 cores on, the tests on processes get half of the CPUs in the affinity mask, and the unit tests and Python's a quarter each.
That follows their 30, 11 and 14 minutes on two cores. Before, all three competed for all cores.

## A failure on the way

`StallWatchTest.aConnectionWhoseReaderPausesIsKept` failed once, at a load of 90: the connection was closed after about 1.6 s.
That was [a fault of the product](bugs/paused-reader-looks-like-loss.md).
