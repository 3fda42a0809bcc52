# A drain counted on the memory of a node that had just died

**Found by** the independent test of the operator's tools.

**How it showed.** Five nodes were about 72% full. One was killed, and another was drained before the first had been given up. The
command exited with 0, and left the other three at 119%.

**Cause.** The forecast planned with every member that the map called active, and checked only those that had told their limits. A node
that was down thus took its share, and had room for anything.

**Fix.** A node that does not answer may come back or be given up, so the data must fit in both plans. In the first, it is taken to be as
small as the smallest node that answered, which matters if it is the last of its zone. A node that runs on an empty folder is not down.

**Cost.** A drain that needs the room of a node that is restarting is refused until that node answers.

**Tests.** `DrainForecastTest.theDataMustFitWithoutANodeThatIsDownButNotYetGivenUp` and `theLastNodeOfAZoneMustHaveRoomEvenIfItIsDown`.
