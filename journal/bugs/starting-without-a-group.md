# A folder could end every start

**Found by** several independent tests, whose calls were committed and then exhausted the heap at every replay.

**Cause.** A committed entry cannot be skipped, since another replica may have answered it. Whatever the next such bug is, it would cost all of
the node's groups, and the operator could delete nothing to make room.

**Fix.** The process ends without warning when its heap runs out, so `FailedStarts` notes each step of a start in a mapped file before taking it.
That covers snapshots' chunks and all the entries that the start found, also those that are committed only later. Two deaths at one step leave
that group out. Two in a row with over 1.4 times the limit make the next start drop its largest groups whenever it passes that much. To its peers a
left-out replica is down. Its files stay, as do those of a parent that it needs, and what the node learns of its disk is written to its record too.

| Also weighed | Verdict |
|---|---|
| Catch the error and go on | Netty swallows it on other threads, so the node would run half dead. |
| Count any two deaths in a start | Kills look the same, and a restart in a hurry would cost a replica. |
| Drop groups by the estimate alone, with no death | It would take groups from a node that can in fact hold them. |
| Count a death by the limit alone | The simulator's nodes, whose limits are tiny beside their heaps, lost groups after two kills. The data must also be over half the heap. |
| Treat the group as damaged | On all three nodes at once, only `salvage` could bring it back. |

**What is left.** Deaths that are under 1.4 times the limit and never at the same step were not recognised [until 0.6.0](two-kills-leave-group-out.md). A node that can bear more than
that, and is twice killed within 10 s of its start, leaves groups out without need.

**Cost.** At first the log was [not freed](left-out-group-pins-log.md) while a group was left out. The other groups are saved every few seconds so that a restart does not replay what
was deleted. A start writes a few words of memory for each entry.

**Test.** `LeftOutGroupsTest`.
