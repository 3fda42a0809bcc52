# A rerun reads from before its own step, if that waits through the generic `call`

**Still open.** Three fixes were built, and each made work count twice in programs where it now counts once.

**Found by** the independent test of the clients.

**How it showed.** A named worker read 0 from a counter and ended. Another client added 7 and opened a deployed `@Blocking` gate. The rerun skipped the read,
passed the gate with the generic `call` under a step key, and read 0, in both clients. With Java's `await` or Python's `wait` it read 7.

**Cause.** A step [bears on other objects' reads](../steps-and-reads.md) only if it waits. A named client guesses that from a deployed method's name,
and takes only `await`, `take` and `acquire` for waits.

**What was tried.** Each was built in the Python client.

1. Every generic step on a deployed type counts as a wait.
2. The client asks `$waits` before such a step, as an unnamed one does.
3. The step counts as a wait if its recorded result has the mark of a wait that changed nothing. All runs then agree about it.

These pairs of runs were made on a cluster. "Work" adds one to the counter if the read gave 0, and otherwise to another counter.

| First run | Rerun | Unchanged | 1 | 2 | 3 |
|---|---|---|---|---|---|
| Read | Gate, read | Old value | Right | Right | Right |
| Read | Wait that changes its object, read | Old value | Right | Right | Old value |
| Read, gate, work | Gate, read, work | Right | Counts twice | Counts twice | Counts twice |
| Read, step that does not wait, work | That step, read, work | Right | Counts twice | Right | Right |
| Step that does not wait, read, work | The same, after a deploy has made the method `@Blocking` | Right | Right | Counts twice | Right |

**Why none was kept.** The reruns of the first and third rows make the same calls up to their read, which must be new in one and recorded in the other. The README already
lists that for steps that are known to wait. Any of these fixes would extend it to generic steps, whose reads kept their records in release 0.3.0. Work that counts
twice is worse than an old value for a rerun that skipped a read, and that rerun can use `await` or `read`.

**Test.** `DeployedWaitStoriesTest.aRerunThatSkipsAReadSeesWhatCameBeforeItsGenericStepWasReleased` is expected to fail. Its checks pass with `awaitAsync` in place of `callAsync`.
