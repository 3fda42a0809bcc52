# `muster drain` onto a full disk was neither refused nor finished

**Found by** the independent test of the operator's tools, as `drain-onto-full-disk-is-not-refused`.

**How it showed.** One of four nodes was short of disk. The drain of another began, and stalled with four replicas left until its wait ran out.

**Cause.** The forecast weighed only heaps, and only `--drain-on-stop` looked for obstacles while it waited.

**Fix.** Each node reports how much its disk would take, and the forecast refuses a drain that would send it more. That goes by sizes in memory, and
disks can fill later, so the command also ends with the cause once no replica has been able to move for 30 s.

**Cost.** Small objects take less on disk than in memory, so a drain that would only just fit may be refused.

**Tests.** `DrainForecastTest.theDisksOfThoseThatReceiveMustHaveRoomToo` and `DrainStallTest`.
