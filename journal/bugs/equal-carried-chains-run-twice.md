# Of two equal chains in a checkpoint, one made its change twice

**Found by** the independent check of a record of both clients' requests.

**How it showed.** Two equal chains each added 1 and then found no room. After a checkpoint and their repeats, the counter was 3. Only Java
had it.

**Cause.** `CarriedChains` kept them by digest, so the second replaced the first.

**Fix.** It keeps a list, as Python does.

**Cost.** None.

**Tests.** `SideBySideTest.equalChainsThatACheckpointGaveUpEachGoOnFromTheirOwnResults`.
