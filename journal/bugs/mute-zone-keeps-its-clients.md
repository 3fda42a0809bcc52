# A zone that heard the others but could not send kept its clients

**Found** in the simulator, while [a zone that was cut off](cut-off-zone-keeps-its-clients.md) was being fixed. Its clients waited for 7 to 22 s.

**Cause.** `CutOff` took any node that it heard to be in reach. And the replica in the same zone kept answering `Router`.

**Fix.** A node hails its partners while calls wait on a silent primary, and for a second after it has lost a primary of its own. A peer that goes on speaking
for an election timeout without one echo is out of reach. A node with no replicas does the same with its neighbours and the directory.

**What failed.** With waiting calls as the only cause to hail, clients took 2.4 s. Some moved to the zone's other node, which had to find out afresh.

**Cost.** Eight small pulses a second to each partner while a node is in doubt.

**Tests.** `CutOffZoneStoriesTest.andAZoneThatHearsButCannotSend` and `NoReplicasStoriesTest.andWhileTheTwoHearTheOthersButCannotSend`.
