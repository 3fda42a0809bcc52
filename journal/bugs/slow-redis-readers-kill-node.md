# Slow Redis readers killed a node

**Found by** the independent test of the Redis port, deployed types and access.

**How it showed.** 200 connections asked for a value of 8 MB and read 10 s later. The node ran out of direct memory.

**Cause.** Every result was fetched and put into buffers before it was counted, even for a connection that was then closed for holding too
much.

**Fix.** A long result stays in its group until the port has room for its reply, and holds that room from its arrival. With that alone,
clients that did not read kept all others waiting for 30 s at a time, and the case had not ended after four minutes. So they are closed
after four seconds while others wait.

**Cost.** In the case, 152 of the 200 are closed, and the other 48 get the value.

**Tests.** `BuffersIT.redisClientsThatDoNotReadMakeWayForOthers`. `slowRedisReadersGetTheirRepliesInTurn` shows that those who do read are all served.

**Case.** `doors/slow-redis-readers-kill-node`.
