# A thawed node withdrew a named take that had moved on

**Found by** the second independent test of the clients and connectors.

**How it showed.** A worker gave up on a paused node and repeated its named `take` at another. When the first thawed, the live wait got
`WITHDRAWN`.

**Cause.** The port sent named takes without the attempt numbers that the clients use, and took any `WITHDRAWN` for its own.

**Fix.** Each named take has a random attempt, and is sent again as the next if it is withdrawn unasked. Not withdrawing named takes was
suggested, but a closed connection would then still hold back an item.

**Cost.** The live take goes to the back of the line.

**Tests.** `RedisTakesIT.aNamedTakeOutlivesTheWithdrawalOfItsEarlierConnection`.
