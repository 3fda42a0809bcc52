# A Redis taker that was cut off kept its wait for 25 s

**Found by** the independent test of earlier suspicions.

**How it showed.** An item that was put 14 s after a taker's machine had vanished went to it, though a live taker waited.

**Cause.** Only TCP's keepalive watches a Redis client, and it took 25 s.

**Fix.** Once a take has waited for half a second, in its object or in line behind another wait,
its socket's keepalive and user timeout are set to eight seconds, until the take ends.
Shortening them for every connection would end idle ones at each short break in the network.

**Cost.** A break of eight seconds closes the connection of a waiting take.

**Tests.** `RedisConnectionTest.theKernelLooksForTheClientOfAWaitingTakeWithinTenSeconds`. It checks the socket's options, since cutting a
link needs root.

**Case.** `leads/cut-off-redis-taker-keeps-its-wait`.
