# A live worker's renewals stood in line for longer than its lease

**Open.** Found by the simulator, in seed 3100010136. That ran on 6ca9c298 with entries marked as version 7 and the greeting's version kept, so it will not repeat on a later commit.

**How it showed.** A set that allowed one attempt was aborted for a worker that had "died or went silent", 19 s after the faults had stopped. The worker was at its task, and renewing a lease of 1.5 s twice a second.

**Cause.** The seed has two nodes, queues of 690 bytes and disks of 12 ms, so a relay lets in about two calls at a time. Some 20 to 25 connections stood in its line, and a renewal waits its turn like any call.
One took 0.7 s, the next had no answer within its deadline of a lease, and the lease lapsed. A second connection does not help, since it joins the same line.
A real relay has room for thousands of calls, so this takes an overload that holds every small call for a whole lease.

**Not known.** Whether [the fair line](call-in-line-is-passed.md) made it likelier. Before that, a new connection's renewal could pass the line by luck.

**Not tried.** A renewal could go to the head of the line, as `Credits.request` allows. That needs a bound, since [renewals of short leases have crowded out tasks](short-leases-crowd-out-tasks.md) before.
One such pass a second for each worker would do for leases of over a second. It has no test yet.
