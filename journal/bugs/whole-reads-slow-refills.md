# Readers of a whole map slowed its group's refills

**Found by** the independent test of the nodes' newest fixes. [Reading large maps off the node's thread](whole-read-causes-elections.md) had caused it.

**How it showed.** Beside three loops of `HGETALL` on 300,000 keys, a refill took 54 to 64 s, where 0.3.0 took 18 or 19. The group lacked a replica for that long.

**Cause.** A snapshot needs the state between two long reads, and wrote about one chunk each time.

**Fix.** A refill's or a backup's snapshot that has had to wait for slow calls gets 5 ms of the next turn. So does a save that a refill waits for.
In one run of each on a loaded machine, the refill then took 11 s instead of 54, and a backup 4 s instead of 48.

**Cost.** While such a snapshot is open, each slow call to its group can be followed by 5 ms in which the node serves nothing.

**Test.** `RefillBesideReadsTest`.
