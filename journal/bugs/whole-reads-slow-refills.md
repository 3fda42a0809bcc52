# Readers of a whole map slow its group's refills

**Found by** the independent test of the nodes' newest fixes. It is a cost of reading large maps off the node's thread, and has been left.

**How it shows.** Beside three loops of `HGETALL` on 300,000 keys, a refill took 54 to 64 s, where 0.3.0 took 18 or 19. The machine was loaded. Refills and backups still end.

**Cause.** A snapshot needs the state between two long reads, and writes about one chunk each time.

**What a fix needs.** A share of the time, and not of the turns. That has not been tried.
