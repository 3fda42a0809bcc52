# An orderly stop destroyed Redis replies that had been written

**Found by** the independent test of other tests' leads, in `loose/stop-resets-redis-takers-items`.

**How it showed.** A consumer that kept commands under way lost the replies that lay in the stopping node's socket. Any command's reply could go that way, also behind `QUIT`.

**Cause.** A reply counted as delivered once the kernel had it. Input that meets a closed socket makes the kernel reset the connection, and drop what it has not sent.

**Fix.** `LingeringClose` ends the output and discards input, until the client closes or its host has acknowledged everything. A stopping node begins no more commands, gives those under way two seconds before it hands over, and then waits for its connections to end so.

**Cost.** A client that is cut off, or does not read, delays the process's exit by up to ten seconds, after the hand-over. An idle one does not.

**Tests.** `RedisConnectionTest.aStoppingNodeDeliversItsLastReplyToAClientThatGoesOnSending` and `inputBehindQuitDestroysNoEarlierReply`.
