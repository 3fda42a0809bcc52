# One reader of large values killed node after node

**Found by** the independent test of large clusters.

**How it showed.** One client read 60 values of 15 MB side by side on 48 nodes of 400 MiB, and 20 nodes ran out of heap in 27 s.

**Cause.** Each primary bounded its own link, but the home made an array for every peer that began to send a packet.

**Fix.** A packet of over 32 KiB takes credit from the node's one total before its array is made, and otherwise waits in its socket. Packets
of over 4 MiB have their own half of it, so the log never waits behind them. A peer that stops halfway for a second while others wait loses
its link. Clients' frames take their credit through the same `FrameCredit`.

**Cost.** On a small heap, large calls and results arrive one at a time, and one that crosses a slow link holds up the others.

**Tests.** `LinksTest.aLargePacketWaitsForRoomWhichAPeerThatStallsMustGiveUp`.

**Case.** `fleet/one-reader-kills-node-after-node`.
