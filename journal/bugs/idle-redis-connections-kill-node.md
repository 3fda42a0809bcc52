# Idle Redis connections killed a node

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** Workers each read a value of 900 KB once and stayed connected. A heap of 512 MiB ran out at the 491st.

**Cause.** Each connection kept a reply buffer of up to 1 MiB, which nothing counted.

**Fix.** The buffer is let go at each write. After an idle second, so are the queue and the callers that a pipeline needed.

**Cost.** A reply of over 1 KiB gets a new array.

**Tests.** `BuffersIT.idleRedisConnectionsKeepNoReplies`.

**Case.** `doors/idle-redis-connections-kill-node`.
