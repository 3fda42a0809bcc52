# The simulated operator vouched for an old copy

**Found by** the simulator, in seed 1100004956 on 4e5f8225.

**How it showed.** Clients noticed that groups had gone back in time, and a named run got `DROPPED`.

**Cause.** A sole voter had two folders that were equally current. The operator started the first, which served its own groups for three seconds before a peer
objected to it. The operator then put back the second, which was now an old copy, and ran `trust-disk`. The manual promises nothing after that, and the clients noticed as they should. Only the simulator was wrong.

**Fix.** Once a folder that is tried has logged anything alone, the others are no longer current, and the operator salvages.

**Test.** That seed, on that commit with this change.
