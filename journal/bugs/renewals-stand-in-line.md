# A live worker's renewals stood in line for longer than its lease

**Found by** the simulator, in seed 3100010136. That ran on 6ca9c298 with entries marked as version 7 and the greeting's version kept, so it will not repeat on a later commit.

**How it showed.** A set that allowed one attempt was aborted for a worker that had "died or went silent", 19 s after the faults had stopped. The worker was at its task, and renewing a lease of 1.5 s twice a second.

**Cause.** The seed has two nodes, queues of 690 bytes and disks of 12 ms, so a relay lets in about two calls at a time. Some 20 to 25 connections stood in its line, and a renewal waited its turn like any call.
One took 0.7 s, the next had no answer within its deadline of a lease, and the lease lapsed. A second connection did not help, since it joined the same line.
A real relay has room for thousands of calls, so this takes an overload that holds every small call for a whole lease. Leases of permits and items were renewed through the same line.

**Fix.** A renewal stands in line as before. Whenever a call gets in by its proper turn, the oldest waiting renewal moves to the head of the line. So at most every other call that gets in has passed the line,
and no call waits for more than twice as many turns as it did. Nothing is logged or sent differently, so this needs no version.

| Option | Verdict |
|---|---|
| Every renewal goes to the head | Tried. With 100 connections that renew without a pause, another call did not get in within a simulated minute. [Renewals have crowded out tasks](short-leases-crowd-out-tasks.md) before. |
| One pass a second for each connection | Not tried. It bounds nothing, since enough workers take every turn, and the Java client renews on new connections. |
| A renewal gets in beside each call, without credit | Not tried. A renewal of a large batch has 8 KB, so the share could be passed many times over. |
| One pass for each proper turn | Chosen. |

**Limits.** A lease still lapses if renewals alone need over half of a relay's turns. A renewal that is behind another call of its own connection is not seen until that call is in.
Workers then renew on their second connection, but holders of permits and items have none.

**A wrong guess.** The first test waited for the set to be aborted, and passed without the fix. A lapse aborts a set only when another worker asks for the task, so the test now reads the set's status.

**Tests.** `RenewalsInLineTest`. Three of its cases fail without the fix, and the fourth without the bound.
