# Waiting takes, and then their refusals, had no bound on a full node

**Found by** reading the rules of [admission](../admission.md).

**How it showed.** A node with a heap of 256 MiB was filled to its limit of 104. A hundred unnamed clients each began 10,000 `take`s of an empty
queue. The node counted 264 MiB and ran out of heap. With `await` in place of `take` the calls were refused, but 3.5 million of those refusals took it to 185 MiB.

**Cause.** An unnamed client's `take` is always let in, so that a full node can be emptied. One that waits frees nothing, and stays for as long as
its client does. A refusal is a recorded result of 48 bytes, and one old wait keeps its client from acknowledging any.

**Fix.** A freeing call that is about to wait needs the room that a named client's needs, in entries of version 4. And once a heap is at 1.33 times its limit,
only a client's 128 oldest unacknowledged calls are refused. The others are put off, which leaves no record. Both runs now stay under 140 MiB.

**What else was considered.** Putting off a `take` that must wait would spare its caller the error, but each would pass through the log again and again, and no wait limit would run.

**Cost.** A consumer that finds its queue empty gets `FULL` on a node that is 9% over its limit. On an overfull node, a call that is far behind a
long wait of its own client hears nothing until there is room or its deadline passes. The bound is for each client. The records of calls that free room or are withdrawn have
[one of their own](freeing-records-exhaust-full-node.md).

**Tests.** In `RoomTest`, `aTakeThatMustWaitNeedsRoomExceptInOldEntries` and `anOverfullNodeRecordsOnlyTheOldestRefusalsOfEachClient`.
