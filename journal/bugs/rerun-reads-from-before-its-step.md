# A rerun read from before its own step

**Found by** the independent check of a record of both clients' requests.

**How it showed.** A rerun skipped a read, added 5 under a step key, and read 0.

**Cause.** A step did not move the anchor, so the reads before and after it had one position.

**Fix.** A step that changes or waits adds the hash of its key to the anchor, once.

**What else was considered.** Chaining the hashes, as waits do, would make later reads depend on the order in which threads made their
steps.

**Cost.** A client keeps a number for each step since its last positional change.

**Later.** [Steps and reads](../steps-and-reads.md) narrowed this rule to the steps of the read's own caller.

**Tests.** `RerunsTest` and `NamedClientTest.aReadAfterAStepIsANewOneWhateverTheOrderOfTheSteps`.

**In Python.** The same rule: `test_reruns.py::test_a_rerun_that_skips_a_read_is_not_answered_from_before_its_own_step`.

**Case.** `record/rerun-reads-from-before-its-step`.
