# A barrier forgot all departed parties at once

**Found by** the independent test of merges, barriers and allreduce.

**How it showed.** With 6,000 new names in each round, 20 of 20 parties that had left two rounds before were told that they had passed a
round that they missed.

**Cause.** Past its bound the roster kept only the present round, and a party that it did not know was believed for any earlier round.

**Fix.** The roster keeps the 65,536 that left last, and forgets about 8,192 at a time. A party that it has forgotten is `FAILED` for a
finished round, with a message that says why.

**Cost.** A forgotten party that did arrive is refused too, where it was answered rightly by luck.

**Tests.** `LiveBarrierTest.theLastPartiesToLeaveAreRememberedAndNoForgottenOneIsToldThatItPassed`.

**Case.** `rounds/barrier-forgets-all-departed-parties`.
