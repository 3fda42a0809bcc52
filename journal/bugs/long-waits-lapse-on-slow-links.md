# Live clients' long deployed waits missed their release on slow links

**Found by** the independent test of deployed types.

**How it showed.** 1,000 Java clients waited on one object through a node of 1 GiB, each with 100 KB of arguments and an uplink of 30 KB/s.
Another client made their condition true and then false. In two runs, 198 and 314 of them were not released, and went on waiting.

**Cause.** ac3094cc gave such waits a lease. A relay without room hands a wait back and kept only its request id, so only the client's next
upload renewed the lease. The client's pings are behind that upload, so the node also took the client for silent, and the client the node.

**Fix.** The relay keeps a stub of such a wait: the call without its arguments, under the same tag. It renews the lease, and goes when the
group reports anything but a wait, when a later copy leaves a stub, or when the connection ends. That last puts the wait in doubt, which had
gone unreported too. A stub's client counts as present while its unfinished frame grows.

With only that, 2 of the 1,000 still missed their release, and the longest change took 4.3 s. By reading, a client that hears nothing opens another
connection, and the end of the old one withdraws its wait. So the node also sends a `PONG` every 200 ms during the upload. In two runs
none then missed it, and the longest changes took 50 and 18 ms.

**Limits, by reading.** Stubs are charged to the room for waiting calls, and a relay with no room even for one drops it. Calls that run side
by side in a chain leave none. A client that moves to another node has only the rest of its lease for the upload.

**Cost.** A stub takes a few hundred bytes and up to one renewal a second. A dead or frozen client whose machine is still sending such an
upload passes for alive until that ends.

**Tests.** `HandedBackWaitsTest`. Both cases of the slow upload and that of the killed client fail without the fix, and that of the
connection without the `PONG`.
