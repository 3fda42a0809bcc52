# Calls whose work is out of proportion to their bytes

## The problem

Admission counted bytes. 300 workers that each merged 100,000 keys got 271 failures and 18 elections, and 2,000 keys from 6,000 workers
stalled small calls for 9 s. Creating 10,000 namespaces stalled them too. The machine was shared throughout this page, with a load of 40
to 100 on 32 cores, so counts and single-thread figures mean more than latencies.

## Less work

`merge-all` made eight objects for each key, looked it up three times, and sorted by comparing whole keys. Now numbers and vectors of up to 63
elements are sorted by four bytes at a time into one flat array, which is also the form of their total. Adding two, or one to a map, is a
single walk. Short sums and counts change in place. From `bench/Combining.java`, in ns for each key of a call that is applied alone:

| Keys | Before | After |
|---|---|---|
| 2,000 counts | 633 | 135 |
| 2,000 pairs of doubles | 1,412 | 183 |
| 100,000 counts | 2,228 | 182 |
| 100,000 pairs of doubles | 2,197 | 599 |

An open snapshot kept each changed key's old value in a tree, which was a quarter of the time of applying. If a call changes a good part of a
map, the rest of the snapshot's map is now written first. Each new namespace looked at all the others for the next expiry, and they are now
kept in order.

## Where the rest runs

| Option | Why not, or why |
|---|---|
| A relay estimates each call's work | It cannot see what the object holds: a merge of 20 bytes may fill 64 MiB. And 48 relays' shares add up at one primary. Not built. |
| A budget of work in each entry, past which calls are put off | It must be the same on every replica, so every method needs a model of its cost, and one call can still be too long. Not built. |
| Applying one call in slices | Every method would have to be resumable and atomic. Not built. |
| **Measuring, and using another thread** | Chosen. It needs no model, covers every method, and replicas need not agree. |

An entry goes to the thread that backups use if it has 1 MiB, if the group's last entries say that it will take 10 ms, or if the group has
asked for 32 MiB of room. Its answers are held until the node thread takes the state back. A primary keeps further bulk out of its log while 40 ms
of it are unapplied, so the group's own small calls wait for about one slow entry. A turn's reads stop after 50 ms.

What went wrong on the way:

- Anything on the node thread that asks for the state waits for the slow entry. Two periodic looks, for tasks' loose ends and for round times, cost 42 and 4
  elections in a load of three calls of 1.5 million keys. With both skipping busy groups there were none, and the slowest small call to
  13 counters took 0.03 s. Java Flight Recorder's monitor events found each in a minute.
- A long call's bytes counted against the small calls that were meant to pass it. The simulator found that as starvation in 1 seed of 150.
- Totals of 100,000 keys were added up again on the node thread, dozens in a turn. Totals over 256 KiB no longer are.

## Cold nodes with little CPU

Fresh nodes still held elections under 300 `merge-all`s of 100,000 keys. A watchdog printed the node thread's stack whenever a task had waited 300 ms for it.
Cold code needs about 100 ms for one such call or entry, while the compiler competes for the core. There were two causes:

- On one or two cores the node thread is also a relay, and it added up every call that had arrived before its next heartbeat. It now takes one bulk call in a turn.
- An entry of 900 KB is under the 1 MiB that always counts as slow, and a new group had no measurement. So a primary applied it on the node thread, and a follower's
  node thread waited for it at the next entry. Small entries also made the measurement fade. Now 128 KiB counts as slow until an entry that large has been fast.

With one shared core for each node, one run each, the longest stall fell from 631 ms to under 300. With all three nodes on one shared core and 150 calls,
nothing was gained: 50 and 55 elections before, 46 twice with the first change, and 52 and 22 with both. 10 and 131 calls went unanswered before, and 74 to 98 after. Most stalls there are in allocating the arrays of all the frames that have been granted. One call can still outlast
the timeout on a tenth of a core, as can [touching new memory](large-calls.md#a-cold-node) for frames of 12 MB.

## Left undone

A group's own small calls wait while its slow entry runs, which is about a second for a few million new keys. One read of 16 MiB of small entries
ran on the node thread [until later](bugs/whole-read-causes-elections.md). A relay reads its sockets in turn, so a burst of 6,000 calls of 2,000 keys delays its small calls by a few
tenths of a second.
