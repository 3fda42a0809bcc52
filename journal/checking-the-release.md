# Checking where the features of 0.5.0 meet

A model that had written none of the product repeated the earlier records on real processes, and then tried crossings that they had left out.
The product's code was that of commit da6a2399. It found no loss and no wrong answer, and two ways in which a `Run` fails.

## The earlier records

Seven of the eight passed. That of large calls had no wrong answer either, but failed because it required a Python worker to run ahead, which
fc7522f6 had removed. It now requires only that a Python worker wins a task. A second model checked that change. The changed script passed on
12 nodes, but the whole record was not repeated.

## New crossings

| Load | Crossed with | Result |
|---|---|---|
| 24,000 named workers in crowds, one in 23 of them without checkpoints | A quota, growth from 3 nodes to 5 with splits, a killed node, twins | 3,177,615 answers were right, beside 98,242 of `NO_ROOM`. The longest round took 7.1 s under the quota of 3 s, and 2.6 s during the splits. |
| Rounds and allreduces of up to 4.6 MiB through junctions, on 13 nodes | Two overlapping kills, a zone's loss, a pause, one-way cuts, resets, a stop, twins | 26,944 answers were right. |
| Tasks of up to 16 MiB, on 12 nodes | Three kills, a cordon, a one-way cut, a stop, a drain, a pause, quotas, a restore onto three nodes | 283 sets had the right totals. |
| A `Run` with local workers | A kill, a wipe, a cordon, growth, a drain, a restart of all, salvage | 2,188 results were right. |
| A `Run` with launched workers | A kill, growth, a drain, a restore | 1,152 results were right. |

Each checker also had to catch doctored records. With 24,000 workers on heaps of 1.5 GB, 12 groups became 19 and not 24, as the rest reported too little room to split.

## Finds

| What happened | Cause |
|---|---|
| With every node down for 65 s, a `Run`'s `submit` raised `NOT_SENT`, in both of two runs. A short outage did no harm. | The run repeated a call with an unknown outcome, but not one that had never been sent. Repeating those too makes a closed client spin for ever, so the cure is to give the run's own calls no deadline. |
| A passing quota ended a `Run`, with "a worker could not join the run". This was run once. | A worker exits on `FULL`, with the status of one that cannot join. |

## A second check

Another model that had written none of the product checked 52ae3a81 and later commits, with real processes and both clients. It found no loss and no wrong
answer, and one known issue that was wider than its row said. It held the records to P1 to P6, and to these promises:

- A call that is told that it did not happen never runs, and any other runs at most once. Each such call merges 1 into a key of its own, under a deadline of 2 ms to 30 s.
- An item leaves its queue once, and only by a confirm. Lease numbers rise, permits are neither exceeded nor leaked, and a lease with a time to live outlasts a restore.
- Eras alarm every client that has lost a call, and no other. Some clients sleep for up to 30 s, so that they miss whole eras.
- One wrong folder causes no stale answer. Each of these calls comes from a fresh client, since eras would hide the fault.

| Load | Crossed with | Result |
|---|---|---|
| Waves, chains, leases and short deadlines | Two cordons during a drain; salvage and restore, also during splits; full nodes, a quota, kills, a wipe | 112,266 answers were right, beside 5,644 confirms and 12,547 unknown outcomes. |
| 540 named workers in crowds, with sums of up to 256 KiB | Full nodes with twins or a kill, a quota, pauses, cuts, growth, a drain, resets, a wipe | 950,031 answers were right, beside 17,298 of `NO_ROOM`. |
| Tasks and allreduces of 16 bytes to 2 MiB | Kills of nodes and workers, also of all at once; frozen workers, twins, resets | 62,062 answers were right. |
| The same of 64 MiB | Kills of nodes and workers, and for waves a wipe and a restore | 70 sets and 33 rounds had the right totals. |
| Sets that write six maps, below and above the size for waves, and on both paths at once | Kills, a cut, resets, salvage, restore, growth | 409 sets had the right totals. |
| Results of 512 KiB on 12 nodes | Broken links, a zone's loss, a cordon, kills | 56,650 answers were right. |
| Sums of up to 3 MiB that change while they are saved | Nine wipes, and three kills of all nodes | None of 1,389 reads was torn or stale. |
| Random writes of all types and shapes, made directly and by a task | Losing duplicates of another shape | All 991 pairs ended alike, and none of 119 losers aborted its set. |
| A `Run`, and forests on its driver's threads and by levels | Full nodes, a quota, a killed node and worker; for its calls, an outage of 70 s | Every result was right, and every forest equalled a local one. |
| Counters | Copies of one node's folder that run, sleep and restart among cuts and reboots | 11,529 answers were right. |
| Counters | All three disks put back, and wrongly vouched for | Clients that had lost a call noticed, in that era or the next. The others went on. |

Shorter forms of these records passed again on 4fe1dc0f, apart from the random copies and the allreduces of 64 MiB.

The simulator also ran 7,999 random orders of such copies, with 506,090 answers and none stale. With a node that held claimants to no watermark, 15 of 399 failed.
Without the rule that a later run always binds, none of 1,499 did, so only its story guards that rule.

**The rule for two copies seldom applies.** A run counts as having served once it hears of a primary. In the rule's story the rebooted partner led no group, but real nodes
all lead some. So that partner refused the trusted copy, and all 13 groups waited for `trust-disk`, in three runs of three. Nothing was lost. With that partner cordoned
first, it caught up unaided. Counting only a trusted replica's primary might mend this. That was not tried, since it changes whom a node accepts.

**The older recorder's tasks never joined waves,** because each also sets a key. They now merge it in three rounds of four, and two loads require waves' entries in the logs.

Four failures were the scripts' own. The checker of leases overlooked that a restore gives a lease's number again. A doctored release was moved by a second, which left a rerun's
still late enough, and it is now one nanosecond early. Twice, workers could not be started again while all nodes were down, for want of an address.

## Not tried

- Full nodes under 24,000 workers. The 500 MiB that were written for it did not fill them.
- A `Run` across an upgrade, or with launched workers on full nodes.
- In the second check: TLS, the Redis port, deployed types, upgrades, and power cuts that lose unsynced writes on real disks.
