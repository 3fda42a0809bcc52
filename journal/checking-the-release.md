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

## Not tried

- Full nodes under 24,000 workers. The 500 MiB that were written for it did not fill them.
- A `Run` on full nodes, or across an upgrade.
- Leases across a drain, a cordon or salvage, and waves across salvage.
