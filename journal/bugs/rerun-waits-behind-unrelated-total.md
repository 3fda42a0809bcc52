# A rerun waited 14 s for an allreduce that it had no part in

**Found by** the recorded stress test of 0.6.0.

**How it showed.** A contribution of 16 MB waited at its home, whose uplink then fell to 10 Mbit/s. Another worker of that namespace was run again through sound nodes,
and its first new call waited until the 16 MB had arrived.

**Cause.** A takeover makes the earlier run's calls stale, and one stale member spoils a whole pile. So a primary first had all of the namespace's piles logged,
however long that took.

**Fix.** A takeover now waits for them for 700 ms at most, as a monitor's question does. The wait only ever saved work: a pile with a stale member is refused whole,
and its other members send their calls again. In one run on a busy machine, the rerun took 2.1 s, and one in another namespace 2.2 s.

**Not built.** An offer could name its members, so that a takeover waits only for its own piles. That changes a message between nodes and adds bytes to every offer. It would also
set no bound, because a relay's takeovers share rounds, and one that waits holds up the others.

**Cost.** If a party's own pile needs over 700 ms to reach the log, the other members of that pile upload their contributions once more.

**Tests.** In `HeldRoundStoriesTest`, `aTakeoverDoesNotWaitForAPileThatIsSlowToCome`, and the two stories whose takeover passes its own pile. A link that only stops the total
does not show the fault, because the primary then gives the pile up.
