# A move put two of a group's voters in one zone

**Found by** the independent test of large clusters.

**How it showed.** Three zones each got a second node, and one zone was killed during the moves. 45 s later up to 62 of 600 counters had no
answer, and `status` advised a salvage.

**Cause.** A move added any missing node and dropped any surplus one. Until the next snapshot had arrived, two of three voters could share a
zone. Those two were also a majority, so a call that the third lacked would have been lost with the zone.

**Fix.** There are two parts.

1. When a learner is promoted, the leader picks the voter that it replaces: the one whose leaving spreads the rest best over zones, and
   then over machines.
2. That alone leaves four voters for a moment, two of them in one zone, and two of four are no majority. So the promotion names the pair,
   and until one of them is removed, a quorum is a majority of the old three and of the new three, as in Raft's joint consensus. Every
   three of the four still are one, and so are the two that stay. The next change may only remove one of the pair, since any other
   three would have a majority that misses those two.

| Also weighed | Verdict |
|---|---|
| Pairing alone, as suggested | The four voters last for a look of 100 ms and often a hand-over, in every move. The story that kills the zone just then failed. |
| Remove first, then promote | Two voters survive the loss of neither zone. |
| Replace in one entry | The old and the new majority need not meet. |

The pair is marked by making the newcomer's life even, which no life is. So memberships that older releases wrote read as they did.

**Cost.** It was not timed. Outside a swap, counting acknowledgements takes one more test of a flag.

**Tests.** `ZoneStoriesTest`. The simulator's check of durability requires both majorities during a swap.

**Case.** `fleet/move-puts-two-replicas-in-one-zone`.
