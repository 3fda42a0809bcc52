# Checking crowds, rows and pledges

Crowds change how a group decides that a call is new, so a model that had written none of this read it, and recorded real processes under faults.
It found one hang, and no loss or wrong answer.

## Promises

- A call takes effect once. Every run of a named worker gets the same result for it, also after a restore.
- An answer reaches the call that asked, and no wait ends early.
- Checkpoints make room, and replicas do not differ.
- A sum is exact, and is rounded once.

## The records

**Fleets in step.** From 100 to 3,000 named workers and 30 unnamed ones, in Java and Python, followed one program, which foretold each answer
or required it to be unique. Workers differed in how they cut it into chains, in their wait limits, and in how often they saved checkpoints.
Many results held their caller's number, so that a reply to the wrong caller would show.

Nodes were killed, frozen, cut off, wiped, added, drained, cordoned and filled. Workers were reset, run again and run twice at once. Some jobs were finished a second
time from a backup or salvage that was taken under load, and two ran in a namespace that 0.4.0 had left. Two ran over TLS.
Most runs used a copy of the nodes that compared digests twice a second, and two also had queues of 64 KiB. Over three million answers held.
The checker caught seven kinds of doctored record, and two planted bugs. One gave all of a joint record's members the first one's number, and the other gave a call the reply before its own.
After two runs the nodes' heaps were looked at, and held no request, pile or hold.

**Sums.** Merges and allreduces of all nine element types, from 2 to 700,000 elements, were compared with integer arithmetic. Terms included NaN, -0.0,
infinities, subnormals, ties and the largest numbers. About 50,000 totals held while nodes failed and a worker died between its two merges. All NaNs counted as one.

## The hang

A joint record is freed with its last member. If one worker in ten saved no checkpoint, the others' checkpoints therefore freed nothing.
The sweep that separates such records ran only for lists that were admitted, so a namespace over its quota stayed there for good. So did a full node.
Now the first refusal for want of room gives every worker its own records.

Memory that is freed lazily, as a side effect of work, needs another way out when a shortage stops that work.

## Wrong guesses

- The first run stalled, most likely through the test. It had lowered the log's limit to 6 MiB, and the log was never trimmed.
- `CrowdTest` now also aborts, deletes, withdraws, reloads, forgets clients and passes quotas. Two of its seeds then differed, both because a total is
  admitted and charged as a whole: it passed a ceiling that put off its member, and left the group's `overdrawn` flag in another state. All replicas
  apply the same totals, so the comparison was wrong and not the group. With that corrected, 1,500 seeds agree.
