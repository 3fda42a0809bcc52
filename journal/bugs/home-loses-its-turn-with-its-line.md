# A home lost its turn whenever its line ran empty

**Found by** a variant of the [story of two equally slow homes](equally-slow-homes-pass-each-other.md), with calls of 205 KiB. It has no case.

**How it showed.** One of two busy homes led by four calls in a hundred, and by eight in four hundred. No call was lost or held up for long.

**Cause.** The first guess was that homes still passed each other, and judging a home by its last eight pulls changed nothing. A trace showed no passing at all. Each home had three calls out, and offered the next only when one was applied.
So its line at the primary kept running empty, and the order of turns was forgotten with the line. Whoever offered first went first, and the lead wandered with nothing to pull it back.

**Fix.** A primary's node counts each caller's turns, and asks first the one that has had fewest. A caller that was idle makes up for three turns at most.

| Calls of | 205 KiB | 208 | 210 | 215 | 240 |
|---|---|---|---|---|---|
| Greatest lead in 400 calls, before | 8 | 4 | 4 | 5 | 4 |
| After | 3 | 3 | 3 | 4 | 3 |

Eleven other sizes from 190 to 300 KiB stayed within three. Letting the caller that is behind take several turns in one pass was worse, with leads of up to five.

**What is left.** Three is no guarantee, as 215 KiB shows. When there is room for every offer, only their order can be chosen, and the links reorder them. A strict bound would leave room unused while a slower home catches up, and nothing promises one.

**Cost.** The lines are sorted at each look. It was not timed on real nodes.

**Tests.** `OfferedCallStoriesTest.aHomeWhoseLineRanEmptyDoesNotGoFirstForOfferingFirst` and `norIfTheirLinesOftenRunEmpty`.
