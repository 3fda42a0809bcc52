# A mended node stayed aside for as long as it paused now and then

**Found by** the fault suite's `limping`, [on a very busy machine](../fault-suite-on-0.6.0.md). Release 0.5.0 has the same rule.

**How it showed.** The same node limped three times, so it had to be sound for 45 s before it took work again. It was still aside 120 s after its last fault.

**Cause.** It takes three bad periods to set a node aside, but a single one began its hold again. So a node whose host hiccups once in 45 s, which would never be set aside,
could never come back. The failed run logged no periods, so this was shown on purpose: with the mended node paused for 0.6 s every 10 s, the unchanged scenario failed in the same two checks.

**Fix.** The hold begins again only on the evidence that sets a node aside. With the same pauses, the scenario then passed.

**Cost.** A node that is late in fewer than half of its periods may be tried again sooner. If it relapses, its next hold is three times as long, as before.

**Test.** `OwnScoreTest.pausesThatWouldNotSetANodeAsideDoNotKeepItThere`, and `butANodeThatIsMostlyLateStays` for the other side.
