# An exception in a method of `$node` or `$range` halted the node

**Found by** reading, after [the fix for the ports and relays](take-with-empty-name-kills-node.md). No call is known that throws there.

**Cause.** Those methods caught only malformed arguments, and any other exception on the node's thread is fatal. A logged one would have stopped every replica, again at each replay.

**Fix.** A method of `$node` that throws is logged, and its call has an unknown outcome. A read of `$range` fails, and leaves no trace. A logged one is treated as an object's
method is: it counts as a fault, so the replicas compare before they answer, and its outcome is unknown. No released log can depend on this, since such an entry ended every start.

A broken invariant still halts the node. So does an exception while a task's staged writes are made or floors are raised, which only nodes ask for. So does one while a follower applies
the entries that it owes, even if a call for its status set that off, because the state would hold part of an entry.

**Tests.** `NodeMethodsTest` and `RangeMistakesTest`, which plant the exceptions.
