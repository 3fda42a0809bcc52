# Deeply nested JSON on the Redis port halted a node

**Found by** `PortFuzzIT`, with an argument of 999 nested lists.

**Cause.** The parser allowed that depth, but the code that turns its tree into a value calls itself for each level. While that code was still interpreted, its frames overflowed the thread's stack.

**Fix.** `JsonText` limits the depth, and refuses deeper text.

**Test.** `ValueTextTest`.
