# A named call that was slow to log never heard `NO_ROOM`

**Found by** the simulator, in seed 210000393, once [a stall no longer had the nodes restarted](loosened-restart-with-larger-heaps.md).

**How it showed.** In a healthy but full cluster with tiny queues, a named call of 196 KB was sent and logged without end. The seed fails on 444b8ee1 only if
`SeededRun.shortages` does not count full replicas, since the run is otherwise given more room.

**Cause.** A relay that has no room for a call to wait hands it back after about 2 s, and drops any answer that comes later. The client's next copy is usually
answered at once from its record. `NO_ROOM` has no record, so each copy went through the log again, and was handed back in its turn.

**Test.** `SlowRefusalTest`, which is expected to fail.
