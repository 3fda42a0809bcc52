# A named call that `close` withdrew had four random characters for a message

**Found by** reading the trace of the simulator's seed 306001746.

**How it showed.** A named worker closed while an `acquire` waited. The call failed with the right status and the message `B:&`, followed by a control character.

**Cause.** The record of a named call's withdrawal keeps the attempt's number where a message would be, and both clients passed that on.

**Fix.** They say "its client took the call back", as for an unnamed call. Records are as they were, and it costs nothing.

**Tests.** `ClosingStoriesTest.aNamedTakeThatClosingWithdrawsSaysSo`, and Python's `test_closing_withdraws_another_threads_take`.
