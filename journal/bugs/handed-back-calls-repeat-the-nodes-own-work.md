# A crowded relay began its own work again and again

**Found by** the simulator, in seed 1200022646 at a1312c3cf: "no progress after the faults stopped". It has no case.

**How it showed.** The last fault was at 7 s. At 198 s, named workers, a run of tasks and a training run were unfinished, and a plain `set` missed
deadline after deadline. Both nodes were healthy, and their group logged about 40 calls a second throughout. From 60 s on, nearly all of those were the nodes'
own: one name's `$begin` was logged 755 times, and tasks that were long won were staged, refused and discarded over and over. It was a livelock that fed itself.
That differs from [the slow bulk rounds](bulk-rounds-outlast-the-simulator.md), whose log carried useful work.

**Cause.** A relay answers calls about turns and tasks by making calls of its own. The client's call waits meanwhile, without its bytes, in the share for waits.
When that share was nearly full, `WaitingCalls` handed such a call back like any other wait. That is right for a wait in an object, whose repeat finds its place again.
Here the node's own calls went on, their answer found nobody, and the client's repeat began new ones. The seed's share was 1,758 bytes, and a commit took far longer than a scan.
The copies overloaded the group, so the node's own calls stalled and moved to the same share, from which they are never handed back. That kept it full.
The run handed back 6,508 such calls, and 558 others.

No commit since 04da412d5 touched `WaitingCalls`, `TaskPort`, `TurnDesk`, `HandedBack` or `Resender`, and 0.5.0 has the same `WaitingCalls`.
A real node's share is at least 24 MiB, so it takes very many waits. It was not tried on real nodes.

**Fix.** A call that the node itself answers is not handed back. Doing so freed only its bookkeeping, and each repeat added more at the batcher or the desk.
The cost is that these calls can keep the share over its limit, by their bookkeeping, while other waits are handed back in their place.
A chain still makes way, since it holds its later calls. So a chain whose contribution is being refused can still repeat that notice.

**Test.** `CallsAtHomeTest`. Without the fix, 40 named workers' beginnings were logged 390 times, and 40 tasks were not done in a minute.
With the fix put into a1312c3cf, the seed ends at 59 s with every check passed.
