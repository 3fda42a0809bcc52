# Many Redis writers killed a nearly full node

**Found by** [adding up the bounds of a node's buffers](buffers-together-kill-node.md), and trying to reach them.

**How it showed.** Three nodes of 256 MiB held 90 MiB. A hundred connections that each repeated a `SET` of 530 KB killed their node within seconds.
So did as many contributions of that size, while they waited for their round.

**Cause.** The port let in 36 MiB of commands on any heap, and more if their words were short. Each was counted once and held three times: as
it came, as a call, and in the relay. An array of just over half a region takes a whole one, which doubled that.

**Fix.** The relay shares the call's array, and a waiting `MUSTER.CALL` is held once and counted at what it takes. Commands are read only within a total
that follows the heap. Their length is not known in advance, so one connection at a time may go past that total to finish one.

**Mistakes on the way.** Sharing every array halted nodes, because a relay writes later calls over the short arrays that it is given.
And pipelines of 15 MB commands hung, because those that awaited their turn kept the room that its holder needed. They now give it back, and the holder does not wait for other commands.

**Cost.** A heap of 256 MiB reads 4 MiB of commands ahead, and one of 512 MiB reads 20. Stalled senders are therefore in others' way sooner, and closed.

**Tests.** In `BuffersIT`, `manyRedisWritersFitBesideTheDataOfANearlyFullNode`, `waitingRedisContributionsFitBesideTheDataOfANearlyFullNode`
and `pipelinesOfTheLongestCommandsTakeTurns`.
