# Large merges from many homes killed a key's primary

**Found by** the independent test of large clusters.

**How it showed.** 60 workers each made one merge of 24 MB on 24 nodes of 512 MiB. The primary ran out of heap, and then its successor.

**Cause.** As in [one-reader-kills-node-after-node](one-reader-kills-node-after-node.md): a primary could put a call off only after it had
made an array for it, and every node is a sender.

**Fix.** The same total for arriving packets.

**Tests.** `LinksTest.aLargePacketWaitsForRoomWhichAPeerThatStallsMustGiveUp`.

**Case.** `fleet/many-homes-exhaust-primary`.
