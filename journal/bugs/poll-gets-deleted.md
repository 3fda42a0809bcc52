# A poll got `DELETED`

**Found by** the simulator, in seed 1100003504 on 4e5f8225. Seeds 1100008732, 1100009045 and 1100011420 failed with the same message. No release had it.

**How it showed.** A `poll` whose answer was lost while its queue was deleted failed with `DELETED`, which only waits may get.

**Cause.** A copy of any request whose grant a delete had taken was answered so.

**Fix.** A poll's copy gets `LEASE_LOST`, as in 0.5.0, so every client and the Redis port ask again.

**Test.** `GroupLeasesTest.aPollThatLostItsGrantToADeleteIsToldToAskAgain`.
