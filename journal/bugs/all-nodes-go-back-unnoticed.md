# Clients missed that all of eight nodes had gone back

**Found by** the independent test of the clients.

**How it showed.** All eight nodes booted from snapshots. 2 of 24 Python clients and 3 of 9 Java ones were never told, and got their numbers again.

**Cause.** A home judged only the folders that it had heard. If two of [the client's three](two-disk-snapshots-after-reboot.md) were strangers to it, it found at most one old disk.

**Fix.** A home asks such nodes for their histories as soon as the client connects. In a simulated cluster of 16, 7 of 14 homes had answered from the old state, and none does now.

**What is left.** The client's first calls race with that question, so it can get an old answer before it is told. Holding its results back would make every
failover in a large cluster wait for a stranger, which may be the very node that died.

**Cost.** A home shakes hands with up to three more nodes for each client that moves to it, and asks a dead one four times a second while that client makes calls.

**Test.** `WholeClusterGoneBackTest`.

**Since then (A40).** [Eras](../eras.md) replaced these watermarks, and with them the race: a client holds every result from another era until its question has been answered.
`WholeClusterGoneBackTest` now makes four first calls at once, reads and changes, and requires that each fails. That passed with no change to the product.
A first call to a group of which the client has seen nothing that was lost is answered, as a new client's is.
