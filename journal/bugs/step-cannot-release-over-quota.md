# A step could not release a lease over quota

**Found by** a reading of the clients, and then tried on real nodes.

**How it showed.** `release` under a step key got `NO_ROOM` for as long as the namespace was over its quota, in both clients. In program
order it worked.

**Cause.** Only a positional call on a lease was made again under a generated id.

**Fix.** So is one with a step key or a chosen number.

**Cost.** It has no record, so a rerun's `release` returns false.

**Tests.** The trace "a step releases its lease although there is no room for its record".
