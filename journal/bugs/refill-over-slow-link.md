# A refill never ended if one item took 2 s to cross the link

**Found by** the independent test of replication and disks.

**How it showed.** One item of 40 MB was not refilled in a minute over 100 Mbit/s.

**Cause.** A chunk holds whole values and was one message, and 2 s without a message ended the download.

**Fix.** Chunks travel in slices of 128 KiB. Any slice from the sender counts as a sign of life for all its downloads, since they share
a link. Packets hold about 512 KiB, so the link must carry about 3 Mbit/s.

**Cost.** The peers' protocol changes.

**Test.** `FollowerRoomTest.aRefillEndsThoughOneItemTakesSecondsToCross`.

**Case.** `core/refill-over-slow-link`.
