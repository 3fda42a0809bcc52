# A Python call that held the GIL lost its leases and its task

**Found by** the independent test of runs and forests, in the case `forests/long-compiled-call-fails-as-ten-deaths`. The manual had admitted it as a caveat.

**How it showed.** A compiled function kept the GIL for two minutes. Its leases lapsed every ten seconds, so ten workers ran it at once under `workers=1`, and it failed with "10 workers died". A permit could have two holders in the same way.

**Cause.** Only Python threads renewed leases.

**Fix.** A process that holds a lease or a task starts one standby process. It tells the standby of each grant before the caller gets it, and of each renewal that has succeeded, in one datagram. If half a period passes beyond a renewal's time with no word, the standby connects and renews in its place. It first looks at the holder's state, so a stopped holder loses its leases as before, and it ends with a socket that only the holder has open. It also covers a green thread that never yields.

The threads stay, because they bring back news such as an abort, and because the standby then needs no connection of its own while all is well. Longer leases were rejected, since a dead worker's call must run again within ten seconds. A standby that starts only when it is needed is impossible, since nothing in the holder can run by then.

**Cost.** One more Python process for each process that has held a lease or a task, and a datagram for each grant. A client that was given an `SSLContext`, which cannot be copied, and a frozen executable, which has no interpreter to start, have no standby.

**Tests.** `python/tests/test_standby.py` has blocking and asynchronous holders that keep the GIL for 15 s, and holders that are stopped or killed meanwhile.
