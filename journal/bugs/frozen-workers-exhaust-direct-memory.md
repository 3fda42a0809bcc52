# Frozen workers exhausted direct memory

**Found by** the independent test of the system around a node.

**How it showed.** With `MaxDirectMemorySize` at the manual's fifth of a pod of 1 GiB, 800 frozen workers that waited for a value of 1 MB
halted their node.

**Cause.** The room for unsent replies was sized by the heap, and left out TLS's records, the pool's rounding and what lies under a
channel's low-water mark.

**Fix.** `DirectMemory` is one total for clients, the Redis port and peers. It asks the allocator what is in use, before a buffer is filled.
Scaling the old count to the limit would have needed a guess at the overheads, and left the three uses to add up to more than it.

**Cost.** Each long result reads the pool's counters, and walks its chunks once it has grown to half the limit.

**Tests.** `BuffersIT.frozenWorkersStayWithinTheLimitOfDirectMemory`.

**Case.** `outside/frozen-workers-exhaust-direct-memory`.
