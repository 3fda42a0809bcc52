# After a broken chain, a rerun made a change twice or read its own later change

**Found by** the independent check of a record of both clients' requests, and the independent test of earlier suspicions.

**How it showed.** A chain of a wait and an add reached its limit and was sent again. A rerun that did not find the wait's record added a
second time. In added-read-sees-own-later-change, a repeated read missed the worker's next change, and saw the present.

**Cause.** The calls that never began had used up their counts, which left gaps with no record.

**Fix.** A broken chain gives those positions back. Later calls wait for their positions until the chain has ended. A group refuses a
change that falls in a gap of release 0.3.0, which it knows by records that have no mark.

**What else was considered.** Holding back every later call would hang a program that opens its own chain's latch, so changes whose counts
are sure, and releases, go at once. An anchor that ignores how the chain ended needs no holding, but later reads would never get back in
step after a skipped wait.

**Cost.** One client's chains run one after another, and its reads wait for a chain that was sent before them. A call that changes an
object which the chain changes later waits too, even if the chain is waiting for it.

**Tests.** `RerunsTest`, `ChainTest` and `FencesTest.aCountThatAnOldClientsBrokenChainSkippedIsRefused`.

**In Python.** The same rule, which `test_generated_reruns.py` and the traces of broken chains show.

**Case.** `record/rerun-runs-broken-chain-twice`.
