# Weak nodes took turns to stand aside

**Found** under overload on [48 machines](../slow-nodes.md#small-lags), where primaries changed 386 times in ten minutes.

**Cause.** A weak machine is sound as soon as it has no work. So it left its place after its hold, the next weak one took it, and the first was soon slow again.

**Fix.** A slow node that has no place says so in its testimonies, and neighbours pass on the latest such word. A holder stays while that word is fresh, unless it was itself far slower when it had work.
It does not stay if it still lagged 6 s after it gave up its work. Its fault then did not depend on work, so good periods show that it is mended.
The first form lacked that exception, and could keep a mended node aside while one with a real fault had no place.

**On real nodes,** two of six were delayed by 40 ms only while they had work. In one minute they stood aside five times before the change, and twice and once in two runs after it. It has not run on many machines.

**Cost.** A node whose fault ends within 6 s of its standing aside looks like a weak one. If another is about as slow just then, the first keeps the place for up to ten minutes.

**Tests.** `SlowNodeStoriesTest.weakNodesThatOutnumberThePlacesDoNotTakeTurns` and `butAMendedNodeLeavesItsPlaceToOneThatIsAsSlowAsItWas`.
