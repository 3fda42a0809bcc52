# A trickle of input kept a Redis client that never read

**Found by** the fault suite's `redis-limits`, which CI does not run. It passes on 0.3.0, and failed on c920a35d and later builds.

**How it showed.** Of 48 clients that never read, some were still open after three minutes. After the first minute each had sent single bytes.

**Cause, by reading.** Since [long replies wait for room](slow-redis-readers-kill-node.md), such clients get their replies in turn, some after over a minute. Any byte
of an unfinished command counted as progress, so those were never closed.

**Fix.** While over 256 KiB of replies is unread, an unfinished command counts as progress only once for each 16 KiB.

**Cost.** A client that leaves so much unread and uploads less than 16 KiB in 30 s is closed.

**Test.** `muster faults --only redis-limits`, unchanged. There is no shorter one.
