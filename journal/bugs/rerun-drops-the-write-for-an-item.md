# A rerun dropped the write for an item that it had received

**Found by** the independent test of suspected wrong answers, as `suspects/rerun-drops-write-of-received-item` (A34).

**How it showed.** A worker received with an unnamed client and counted with a named one. It was killed after one item. In the end three items were confirmed and two were counted, with no error.

**Cause.** The rerun received the second item, and its first numbered `add` equalled the first run's, so it got that record. The manual forbade the program, but nothing refused it.

**Fix.** Both clients refuse a numbered change, chain or `take` from a thread or task that holds a queue's item through an unnamed client. That happens in the first run, at its first item. The refusal points to a step whose key names the item.

- In Python the holder is the context that got or read the delivery, so tasks and `to_thread` calls that begin in its block count too. In Java it is the thread that read the result, or runs its callback.
- Steps, reads and checkpoints pass, and so do other threads. A rule for the whole process would refuse a named worker beside an unrelated consumer.
- A client that was made after the item came passes. `Client(name=f"job-{job}")` inside the block is sound, since its rerun has the same item.

**What cannot be seen.** The mistake is that a write depends on something unrecorded. After the `confirm`, after an unnamed `take`, or on a thread that was only handed the value, nothing ties the write to the item, and sound programs make the same calls.
Nor can the client tell whether a name that is chosen inside the block stands for the item.

**Cost.** One look at a thread's own variable for each named call, and a small record for each held item.

**Tests.** `test_doubtful_changes.py` and `HeldItemsTest`.
