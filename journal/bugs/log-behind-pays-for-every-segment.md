# A log that was behind paid for every segment

**Found by** the simulator, as seed 1100031539 on c255862e1.

**How it showed.** With syncs of 19 ms and segments of 2.4 KB, primaries kept changing, and the rounds of bulk had not finished at their limit of 373 s.
It was no hang: given longer, they ended at 398 s. Little was logged twice, as 118 runs of bulk were begun and 115 ended.

**Cause.** The store queued a roll after every segment's worth of flushes, however far behind its writer was. No frame spans a roll, and a roll has syncs of its own.
So group commit stopped working just when it was needed, and the busiest logs took about 27 KB a second whatever their backlog. One node had 194 KB waiting, which is some seven seconds.
Votes and hand-overs wait in the same queue.

**Fix.** A segment is ended only after something in it has been synced, so at most one roll waits. A backlog goes into one segment, in full frames.

Each change was switched on when the seed's faults stopped, on its own commit:

| Change | Rounds ended at | Longest backlog | Hand-overs |
|---|---|---|---|
| None | 398 s | 194 KB | 325 |
| No hand-over to a preferred primary with a slow disk (not kept) | 354 s | 314 KB | 82 |
| One roll at a time (kept) | 182 s | 31 KB | 79 |

So the changing primaries were mostly an effect. The way in which slow nodes stand aside had no part in it.

**Cost.** A segment can be longer than its setting by the writer's backlog. Real segments have 32 MiB, so a real node gains little from this.

**Test.** `LogStoreTest.soDoThoseThatWouldFillManySegments`.
