# A step's `LEASE_LOST` made a Python rerun repeat a call

**Found by** the independent test of the clients, in the case `clients/lost-step-confirm-doubles-call`.

**How it showed.** A numbered call had an unknown outcome, a step's confirm then got `LEASE_LOST`, and the next numbered call ran under the first one's number. The rerun made it again.

**Cause.** Any lost confirm cleared the numbered calls' doubt, and their unconfirmed item, even if it belonged to a step.

**Fix.** A confirm changes only what belongs to its own number or key.

**Tests.** `test_a_steps_lost_confirm_leaves_a_numbered_call_in_doubt` in `python/tests/test_places.py`.
