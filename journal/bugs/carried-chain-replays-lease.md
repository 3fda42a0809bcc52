# A chain in a checkpoint gave a rerun a lease that it did not hold

**Found by** the independent check of a record of both clients' requests.

**How it showed.** A chain acquired a lock and then found no room. The worker saved a checkpoint, finished and released. Its rerun got the
old lease at once, while another client held the lock.

**Cause.** A result that a checkpoint carries is never sent, so nothing confirms it.

**Fix.** Such a checkpoint is refused with `CONFLICT` if it would carry the result of an `acquire` or a `renew`, as 0.3.0 refused it for
every chain.

**Cost.** That worker cannot make room by a checkpoint until its chain has gone through.

**Tests.** The trace "a checkpoint does not give up a chain that has taken a lease".
