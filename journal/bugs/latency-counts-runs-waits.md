# The latency of calls counted a run's waits

**Found by** the independent test of the status page (row 5 of its notes).

**How it showed.** With one sleeping call in a run, the page and `muster_call_latency` showed a median of 4.9 s.

**Cause.** The meter left out the waits that programs make, but not those in which a run's driver and workers wait for each other.

**Fix.** It leaves those out too.

**Cost.** None is known.

**Test.** `TrafficTest`.
