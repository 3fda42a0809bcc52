# After `ELSEWHERE`, closing reported a lease that the client had never held

**Found by** the independent test of steps and reads in reruns. No release had it.

**How it showed.** A rerun repeated a step from before its checkpoint, which asked for a lock that another client held, and gave up. `close` then threw, saying that the acquire had been served.

**Cause.** The copy that followed `ELSEWHERE` was marked as a retry, although the first had never reached its group. So the earlier run's record passed for a grant to this one.

**Fix.** Both clients send the step again without changing that mark, as after `NOT_SENT`.

**Cost.** None.

**Tests.** Both clients run the traces "a copy that was answered with ELSEWHERE has taken no lease" and "ELSEWHERE says nothing of an earlier copy that went unanswered".
