# A Redis take with an empty name halted its node

**Found by** the independent test of the Redis port, deployed types and access, in `ports/take-with-empty-name-kills-node`.

**How it showed.** `MUSTER.CALL queue "" poll`, or a name of over 1,024 bytes, halted the node if it followed another command or named its namespace. A run token was enough.

**Cause.** `LeaseOrder` parsed the names, and nobody caught its `MalformedException`. A command that follows an answer runs in a task of the relay's thread, where every exception was fatal. The main port had the same rule for anything but a malformed frame.

**Fix.** The name gets `MALFORMED`, as in any other call. An exception in any task of a Redis connection now ends that connection (`ConnectionThread`), with no error, since that could pass for the rest of a half-written reply. In a relay, an exception while a client's call is admitted or routed ends that request with an unknown outcome, and one in any other frame closes the connection. The HTTP port already answered 500.

A broken invariant still halts the node. So does an exception while a call is added to a home's total, because a total with part of a call in it would be logged.

**Tests.** `RedisConnectionTest.aTakeWithAnEmptyNameIsRefusedBehindAnotherCall` and `anUnexpectedExceptionEndsOnlyItsConnection`, and `RelayMistakesTest`. `PortFuzzIT` sends seeded, nearly right requests to all three ports of a real node, and fails if any of them so much as reaches a guard.
