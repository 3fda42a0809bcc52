# Two reruns waited for ever for each other's later leases

**Found by** the simulator, in seed 200000100, once it had [reruns with no deadline](loosened-semaphore-contests.md).

**How it showed.** Two named workers each took all of a semaphore's permits and released them, then took some, and were killed. Each rerun
waited to take all the permits again, and neither ever got them. Nor did anybody behind them in line.

**Cause.** A rerun could use the permits of its own earlier run's later leases, but not those of the other worker's. Only that worker's rerun
would release those, and it was waiting too.

**Fix.** While a worker's rerun waits, it is using none of the leases that it has yet to come to. Another rerun that holds such leases itself may then
use their permits. The lender goes on waiting until the borrower has left. A new `acquire` still waits for every lease. Leases have had holders only
since format 4, so no older entry applies differently.

**Cost.** If a worker is run twice at once, its earlier run no longer keeps another worker's rerun out while the later run waits. The later run could
already release the earlier one's leases. `PermitLedger` allows just this case, and still fails a run in which both reruns get in.

**Tests.** `LeaseReplayTest.twoRerunsThatEachNeedTheOthersLaterLeaseTakeTurns` and `aRerunThatMustWaitForAThirdPartyLetsAnotherRerunPass`.
