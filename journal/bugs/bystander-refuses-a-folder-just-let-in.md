# A bystander's refusal can still make one old disk two, just after its recovery

**Found by** the simulator, in seeds 401019285 and 401022098 on 277d9835. It has [since been fixed](../disks-by-numbers.md). Its stories fail on d3cae1ed too. It has not been tried on real processes.

**How it showed.** B went back to a disk that lacked only its last few writes. None of its partners had heard of those, but a node that shares no group
with it had. B recovered in its groups and served, rightly. Then another node lost its disk, and B's groups stopped for good.
`status` advised a salvage, though B held every confirmed call. No wrong answer was seen.

**Cause.** [The bystander drops its watermark](late-refusal-makes-two-harmed-disks.md) only once B has noted that all its partners accepted it, over a second after the bystander last
saw it write. B asks a partner about every two seconds, and in both seeds a partner failed before that. So the refusal stood. In 401022098
B then rebooted, and with no trusted replica took itself for lost. In 401019285 a drain made the bystander a partner, and its watermark spread to the others. For that,
the other node need only have died.

**No fix was tried**, as it was found too late to test a change to the rules of identity. These were only weighed.

| Idea | Doubt |
|---|---|
| Ask the partners at once after a recovery | It shortens the time, but in 401022098 the next fault came within the second that allows for clocks. |
| Start over for a bystander's sake | That was the earlier rule, under which a stray copy could take out a sound node. |
| Keep `status` unhealthy while any node refuses another | It would warn an operator, but not hold off a fault. |

**Tests.** `BystanderStoriesTest.norIfAnotherDiskIsLostAsSoonAsTheClusterIsHealthy` and `norIfANodeDiesJustThenAndTheBystanderTakesItsPlace` were expected to fail.
Each has a twin that passes, with the second fault five seconds later.
