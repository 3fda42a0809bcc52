# `close` was clean though a named lease was held

**Found by** the simulator, and shown on real nodes by the independent check of a record of both clients' requests.

**How it showed.** Only the node sent an acquire twice, and the question that confirms it was lost.

**Cause.** `close` reported such a lease only if the client itself had sent the call twice.

**Fix.** It reports any named acquire that was given up while it was being confirmed, unless an answer has shown that the lease is not
held. To get that answer, the question is ended by a limit of 0, and not withdrawn.

**What else was considered.** A node that hands its resends back would tell the client, but at the price of a round trip for every wait
after a failover.

**Cost.** A question that had not arrived may take the lease as it ends, which `close` then reports.

**Tests.** The trace in which closing leaves the record of a replayed lease alone, and
`ClosingTest.aRerunThatGaveUpWaitingForItsOldLeaseHoldsNothing`.

**In Python.** The same rule, which the traces of replayed leases show. It first gave a false alarm for a rerun that gave up waiting for a
lease that it had lost, since `WITHDRAWN` does not say whether the `reacquire` was waiting. So a given-up one is ended by the limit 0
instead: `test_closing.py::test_a_rerun_that_gave_up_waiting_for_its_lost_lease_closes_cleanly`.

**Case.** `record/known-close-hides-named-lease`.
