# Commands behind Redis waits held the memory that their release needed

**Found by** the independent test of the clients.

**How it showed.** Thirty clients each pipelined `INCR`, a latch's `await` and a `SET` of 2 MB. The client that would open the latch after a `SET`
of its own had no answer in 45 s. With `await-round` that took no `INCR`.

**Cause.** A connection stopped reading only once its wait had begun, and by then had taken room for the long command. The port's own list of
waits also lacked `await-round`.

**Fix.** It stops as soon as a wait is in line, and it takes the waits from [the one table](timed-out-deployed-wait-stays.md). The releasing client
now has its answers in 0.2 s. A connection must still read on behind a take, and an ordinary wait may follow that. If it then holds over 256 KiB while
others wait for memory for three seconds, it gets `OOM` and is closed.

**Cost.** Only 16 KiB are read ahead while a wait or a deployed call is in line.

**Tests.** `RedisConnectionTest.aLongCommandBehindAWaitThatIsStillInLineTakesNoMemory` and `whatWasReadBehindATakeKeepsNobodyOutDuringTheNextWait`.
