# The manual's way out of a refused upgrade could fail

**Found by** the independent test of the fix for [dropped merges](combined-min-of-zeros-is-lost.md). No release had it.

**How it showed.** The operator went back and set every key that had been named, and the next upgrade was refused too.

**Cause.** A named worker had read those keys, and each replica's record held its own value.

**Fix.** The manual now gives the way that the refusal itself does: after setting the keys, take a backup, which has one replica's state, and restore it.

**Tests.** `ReleasedDataIT` restores a backup of format 5. No test follows the whole way.
