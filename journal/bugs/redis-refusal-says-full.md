# Some Redis commands that lacked room got `FULL`, and others `OOM`

**Found by** the independent test of the nodes' fixes.

**How it showed.** With 200 MiB free on one disk, a `SET` of 1,000 bytes got `OOM`, which redis-py raises as `OutOfMemoryError`. One of 8 MiB
got `FULL`, which it does not know. So did any refused transaction.

**Cause.** A command that is refused inside its call writes its own error. When the whole call was refused, the port passed on the call's status.

**Fix.** The port answers `OOM` for every Redis command or transaction whose call ended with `FULL`. `MUSTER.CALL` still gives the status.

**Cost.** None.

**Test.** `FullHeapsIT.aRedisTransactionThatIsRefusedWholeGetsTheErrorThatRedisClientsKnow`.
