# The standby kept a token that had been replaced

**Found by** the independent test of clients, leases and checkpoints, in the case `standby-keeps-replaced-token`.

**How it showed.** A worker's token was replaced as the manual says, while it held a permit. It then kept the GIL for 18 s, and a rival got the permit.

**Cause.** The standby got the settings once for each lease, with the credentials' text but not their paths.

**Fix.** It gets the paths too, and reads the files when it connects. Word of each renewal carries the current settings, so it also hears of new nodes.

**Cost.** Each renewal's datagram is as large as the grant's.

**Tests.** `test_the_standby_follows_a_replaced_token` in `python/tests/test_security.py`.
