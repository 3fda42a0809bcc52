# A long row of an allreduce's shortages left the search undecided

**Found by** the simulator, in seed 401018672 on 277d9835.

**How it showed.** The run failed after 214 s with "linearizability is undecided".

**Cause.** A full group failed eight rounds of one allreduce and forgot six, before any answer depended on that. The history is linearizable with each of
those fourteen steps at the instant at which a replica saw it. But the search took them for calls of unknown outcome, which it places as late and as sparingly as it can.

**Fix.** One more strategy tries such steps first. It changes only the order of the search: an order that it finds has passed every step of the
model, and an undecided history still fails. The seed passes on 277d9835 with this alone.

**Tests.** `HistoryTest.oneAnswerMayTakeALongRowOfShortagesToExplain` is undecided without the fix. `aRowOfShortagesExcusesNoMoreThanItsSteps` shows that a wrong answer is still caught.
