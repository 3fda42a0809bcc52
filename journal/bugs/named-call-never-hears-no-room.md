# A named call that was slow to log never heard `NO_ROOM`

**Found by** the simulator, in seed 210000393, once [a stall no longer had the nodes restarted](loosened-restart-with-larger-heaps.md).

**How it showed.** In a healthy but full cluster with tiny queues, a named call of 196 KB was sent and logged without end. The seed fails on 444b8ee1 only if
`SeededRun.shortages` does not count full replicas, since the run is otherwise given more room.

**Cause.** A relay that has no room for a call to wait hands it back after about 2 s, and drops any answer that comes later. The client's next copy is usually
answered at once from its record. `NO_ROOM` has no record, so each copy went through the log again, and was handed back in its turn.

**Fix.** A relay remembers the last 1,024 calls that it dropped unanswered (`LateRefusals`). When `NO_ROOM` comes for one, it takes none of that group's calls
for stalled during twice the time that the answer took. The next copy is then answered, or earns a longer time. The late answer itself is not passed on, since the
client's next copy may yet run. No entry applies differently. Other answers that have no record earn no such time, and were not examined.

**Cost.** During that time, the group's unanswered calls keep their room in the relay, so other calls can wait longer to get in. A refusal that an outage
delayed earns twice the length of the outage. Calls that are reported as parked still make way. The cost was not measured.

**Test.** `SlowRefusalTest` fails without the fix. So do seed 210000393 on 444b8ee1, with full replicas not counted, and seed 114010228 on a121f0ed, and both
pass with the fix applied there. No story covers a chain whose calls run side by side.
