# A founder on a copy from when it was alone ignored `--join`

**Found by** the simulator, in seed 210005159.

**How it showed.** The founder of a cluster that had grown came back at a new address, on a copy from when it was the only node. It waited for `trust-disk` as a cluster of
one, and was never refilled, even with the `--join` that the manual asks for. Release 0.3.0 does the same on real processes. No answer was wrong.

**Cause.** A node asks its seeds only while it misses a partner or is unrecognised. One whose map has a single member has no partners, and counted as recognised.

**Fix.** It asks them until a peer has accepted it. They then refuse the folder, and it is refilled by the usual vote. Without `--join` nothing can be done, since the folder
holds no other address and no peer knows the new one.

**Cost.** A cluster of one that has `--join` dials those addresses every 10 s.

**Test.** `SoleFounderStoriesTest.anEarlyCopyAtANewAddressIsRefilled`.
