# A second voter that lost its disk during its promotion was never refilled

**Found by** the simulator, in seed 172000695 on 62d707ec.

**How it showed.** A cluster was growing from one node, and the newcomer lost its disk. Two groups never had a primary again. `status` advised `trust-disk`, which was accepted and changed nothing.

**Cause.** The founder had logged the promotion, so it needed the newcomer's vote. A replica without a primary has an empty replica made on any voter that lacks one, but it went by
the committed members, among which the newcomer was still a learner.

**Fix.** It does so too for a committed member that its own log has promoted. That replica is lost, and recovers by the usual rules. It costs nothing.

**Test.** `LostSecondVoterTest`.
