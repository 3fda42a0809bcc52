# `close` was clean though a named lease was held

**Found by** the simulator, and shown on real nodes by the independent check of a record of both clients' requests.

**How it showed.** Only the node sent an acquire twice, and the question that confirms it was lost.

**Cause.** `close` reported such a lease only if the client itself had sent the call twice.

**Fix.** It reports any named acquire that was given up while it was being confirmed, unless an answer has shown that the lease is not
held.

**What else was considered.** A node that hands its resends back would tell the client, but at the price of a round trip for every wait
after a failover.

**Cost.** A rerun that gives up waiting for an old lease is warned even if it holds nothing.

**Tests.** The trace in which closing leaves the record of a replayed lease alone.

**In Python.** The same rule, which the traces of replayed leases show.
