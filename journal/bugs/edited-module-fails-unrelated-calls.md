# An edited module failed calls that never used it

**Found by** an independent test of the fix for [reused results of old code](restart-reuses-old-codes-results.md).

**How it showed.** A driver edited and reloaded a module. Even `pow(3, 2)` then failed with `ImportError`, for the rest of the run.

**Cause.** A result is judged by all that its worker has imported, and nothing replaced a worker that had the other version.

**Fix.** Each call names the program's modules as the driver had them when it was submitted, so a later reload fails no call that is under way. A local or launched worker that has another version from
earlier calls gives the call back unbegun and leaves, and its driver starts another. The worker also makes the check after the call, which the driver used to make.
Tracing which modules a call uses was rejected, since it would miss a constant that is read. So was reloading inside the worker, where other modules would keep references to the old code.

A `python -m muster.worker` that the user started now executes itself again, with its first folder and environment and what is left of its time limit.
No worker [imports a version that its driver lacks](each-failing-call-starts-a-worker.md), so an edit with no reload spoils none.

**Still open.** A process that calls the handler itself, or that a platform reuses, fails every call once it has imported a version that the driver has since left. Each way out gives some program a wrong answer in place of that error.

| Way out | The wrong answer |
|---|---|
| Drop or hide the program's modules, and import them again | A library that copied from the old module keeps its copy, as Django does with settings. It does not even import the module again. |
| Make the calls in a new interpreter | It lacks what the process set up before it called the handler, such as a model's weights or a default type of floats. |
| Fork a clean copy before the first call | The process may have threads or a GPU by then, which a fork does not carry over. |

**Cost.** Until the driver reloads an edited module, each call that imports it fails. A driver stores one list of its modules whenever they change.

**Tests.** In `python/tests/test_run_drivers.py`: `test_an_edited_module_does_not_fail_calls_that_never_use_it`, `test_workers_follow_an_edit_once_the_driver_has_reloaded_the_module`, `test_the_workers_program_follows_edits_though_the_user_started_it`,
and `test_nor_does_an_edit_fail_other_calls_on_a_worker_that_the_user_started`, which is expected to fail.
