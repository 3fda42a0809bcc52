# Nodes that only just take an allreduce's first round refuse later ones (D5, narrowed)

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

That build is not safe, since it also lets such a call into a node that is full of other data.

**Fix.** Each group counts the totals that its large allreduces keep (`KeptTotals`). For a contribution of L bytes, the home and the primary overlook twice the node's count, since a first round
leaves a total and its record, but never more than three arrays of L (`RoundLeftovers`). Followers report that figure with their acknowledgements, and it never exceeds what their disks offer.
The object asks for no room to send a total if it keeps one about as long (`LogRules.trustsKeptTotals`). The room for data is checked as before, so no node holds more than it could.
Other data needs a larger heap, so the tightest case is the smallest heap that takes a first round.

Each figure is one run on three real nodes, without faults. No node died. The nodes of the first four rows were then filled, and refused rounds with `FULL`.

| Heap | Other data, MiB | Parties and MiB | Rounds that ended |
|---|---|---|---|
| 256 MiB | 0 | 3 of 16, and 6 of 16 | 5 of 5, twice |
| 512 MiB | 0 | 3 of 35 | 5 of 5 |
| 512 MiB | 92, then 117 | 4 of 20 | 7 of 7 |
| 1 GiB | 65 | 2 of 64 | 5 of 5 |
| 1 GiB | 0 | 3 of 64 | 5 of 5 |
| 512 MiB | 0 | 2 of 19, gathered | 5 of 5 |
| 256 MiB | 15, added after five rounds | 3 of 16 | 1 of 2 |
| 256 MiB | 0 | 1 of 18 | 3 of 5 |

Nor did any die when several allreduces together asked for more than fits, and most rounds were refused: two of 14 MiB on 256 MiB beside 35 MiB, and three of 30 MiB on 512 MiB.

**What is left.** The table's last two rows. A later round counts about five times its size as data: two totals, a record, the open sum and the arriving pieces. A first round needs less if it has one party or
at most 16 MiB. Only holding more than the limit, or fewer totals than are promised, would close that gap. Tasks' contributions take another path, which was neither changed nor tried.

**Cost.** An acknowledgement is about five bytes longer.

**Tests.** `KeptTotalsTest.ifANodeTookTheFirstRound` failed before. `butOtherDataInTheirPlaceStillKeepsALongCallOut` guards the other side, and `evenOnANearlyFullNode` is expected to fail.
