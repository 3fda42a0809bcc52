# A token that was withdrawn while the clock was ahead came back

**Found by** the independent test of commands, files, networks and clocks.

**How it showed.** A token was removed while a node's clock was 8 h ahead. Once the clock was right, an old file brought it back.

**Cause.** The minute in which a token may return was measured on the system's clock, and a time to come counted as within it.

**Fix.** A running node measures it on a steady clock, and a starting one takes a time to come as long past. The file of withdrawn tokens
was also renamed into place without a sync, so a power cut could have emptied it. It and its folder are synced; no test shows that.

**Tests.** `ReloadTest.aTokenThatWasWithdrawnWhileTheClockWasAheadStaysWithdrawn`.

**Case.** `user/fast-clock-revives-withdrawn-token`.
