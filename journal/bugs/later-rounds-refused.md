# Nodes that only just take an allreduce's first round refuse later ones (D5, open)

**Found by** the project's own [check of rounds](../checking-rounds.md).

**How it shows.** Two parties reduce 64 MiB on three heaps of 1 GiB. Rounds 0 and 1 end, and rounds 2 to 7 get `FULL` from their homes, though the nodes are only 39% full.

**Cause.** Beside its open sum, a later round meets three more totals' worth of data: the two that are always kept, and the record of the latest, which is counted apart though it is the same array.
Three checks then lack room for a long call's passing copies: the home's (`largestCallBeside`), the primary's (`LongCalls`) and the object's (`requireRoomToSend`).
A first round of L bytes needs a limit of about 6.3 L, and a later one about 9.3 L.

| Weighed | Verdict |
|---|---|
| Let go of the kept totals | The manual promises two, and a party may still need the latest while others contribute. |
| Refuse the first round too | Programs that make one such round work today. |
| Lower the factors, or count the record once | Both thresholds move, and a gap stays between them. |
| Do not count what earlier rounds have left against the copies | This alone closes the gap. See below. |

**Tried.** We took the home's and the object's checks off for allreduces, and had the primary ask for 1.75 L instead of 4 L. On heaps that only just take a first round, every round then ended
and no node died: five rounds of 64 MiB on 880 MiB with four parties and with nine, and six of 18 MiB on 290 MiB with nine. Each is one run, with no other load and no faults.

That build is not safe, since it also lets such a call into a node that is full of other data. The allowance must be only what the rounds have really left, and at most 3 L. So each group must count its allreduces' finished totals,
a node must publish their sum to its relays, and the object's check needs a switch in `LogRules`. That has not been built.

**Test.** `KeptTotalsTest.ifANodeTookTheFirstRound` is expected to fail.
