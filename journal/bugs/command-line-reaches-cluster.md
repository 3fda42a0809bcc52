# A driver's command line was written to the nodes' disks

**Found by** a new independent test of runs, in `secrets-reach-cluster`. No release had it.

**How it showed.** The value of `--password`, and a module's private variable, were in a node's log in clear, though no call used them.

**Cause.** The command line was in the calls' setting, and in outcomes that depended on it. The variable went with the [carried assignments](carried-assignments-break-sound-programs.md), which are undone.

**Fix.** Local workers get the command line in the file that has the environment's changes, and an outcome has only its digest.

**What is left.** A run with `launch=` or `workers=0` has no way to its workers but the cluster. Without the command line their calls would silently answer for default options, which is worse, so it is stored, and the manual says so.

**Cost.** A worker that joins a run which also has local workers sees no arguments.

**Test.** `test_run_surroundings.py::test_a_command_line_reaches_local_workers_but_not_the_cluster`.
