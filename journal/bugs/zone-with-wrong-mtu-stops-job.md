# A zone with a wrong MTU keeps its clients

**Found by** the independent test of large clusters: `wide/zone-with-wrong-mtu-stops-job`.

**Cause.** A node proves only its partners' links. Sound nodes then call themselves unfit, and a bad node with no fit peer is never to blame.

**Still open.** No fix has been tried.

**Tests.** `ZoneWithoutBulkStoriesTest.itsClientsMoveOn` is expected to fail.
