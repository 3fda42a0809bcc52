# A token can kill the nodes by giving each call a new client id

**Found by** a new independent test of tenants (`try-gate-unnamed-records-kill-nodes`). It is still open, and 0.7.0 has it too.

**How it showed.** A client of the tester's own, with a run's token and a quota of 8 MiB, added to one counter under a new id each time. After 470,000 calls a node of 256 MiB held 110 MiB, and other teams got `FULL`. It died after about 70 s.
Calls of `note-run` killed two of three nodes. Under one id, 1.1 million calls left 1 MiB. Muster's own clients take one id for each connection.

**Cause.** Each id leaves about 240 bytes for two minutes. A namespace's usage does count them, but an unnamed call that adds no data passes a quota, since its record goes by itself.
A full node records its refusal, and an overfull one puts off only calls that are 128 above their client's floor. Unnamed changes of the directory, and calls that may release a waiter, are not checked at all.
So every bound is for each client, and nothing bounds the clients.

| Option | What came of it |
|---|---|
| On an overfull node, put off any unnamed call whose client the group does not know | Built, and it stopped the growth there. But seven cases in `RoomTest`, `StagingTest` and `GroupLeasesTest` failed. A sound client is also unknown to a group until its first call there, and after two idle minutes. So new consumers could not drain a queue, leases were not renewed, and an operator could not delete anything. Others would still get `FULL` first. |
| The same, with calls that free room let through | Not built. A delete or a poll that finds nothing leaves a record too, so each kind of call would have to show that it freed something, or have a refusal that needs no record. |
| Put off unknown clients in a namespace that is over its quota | Not built. It shuts out the replacement of any worker of such a run, and does nothing for the directory. |
| Let a limited token's connection use only a few ids beside its welcome's | Not built. Retries need their old ids, and a new connection would bring a new allowance. |

**Left to try.** Give each namespace, and each tenant in the directory, an allowance for unnamed clients' records beyond its quota, with a floor that a run's real workers cannot reach. Past it, put off unknown clients, but for operators.
That floor has to be measured against the largest runs, and a run's token must not use up its tenant's share of the directory.

**Tests.** Two in `EverNewClientsTest` are expected to fail. `aNewClientCanEmptySuchANode` there holds what the first option broke.
