# Checking rounds and allreduces

Lists, piles, pulls, junction trees, the Java client's engine and standing aside were all new at once. So they were checked from outside, on real
processes, by someone who had written none of them.

## The record

Java and Python workers followed one plan, which drew each round's form, type, operator, size, density and wait limit. Some gave calls up, started
again, ran twice at once, died between their two merges, or gave a rival vector for their party. The checker worked out each total exactly, and
caught twelve kinds of doctored record. Nodes were killed, paused, cut off, throttled, wiped, added, drained and cordoned, and connections were reset.

| Load | Nodes | Answers | Wrong |
|---|---|---|---|
| 2 to 200,000 elements | 3 to 5 | 345,138 | 0 |
| Small, with TLS, and equal names in two namespaces | 3 to 6 | 360,821 | 0 |
| 4,500 clients, nearly all in two processes | 3 to 5 | 1,122,904 | 0 |
| Up to 4.6 MiB, through junctions | 14; 30 | 37,710; 20,193 | 0 |
| Up to 4.6 MiB, on heaps of 400 MiB | 3 | 10,151 | 0 |
| 4 to 64 MiB | 3 to 14 | 3,508 | 0 |

## What it found

| Fault | Cause | Rule |
|---|---|---|
| A large round hung when a home died. | A copy's probe waited for the dead home's pile, which had been offered ahead, and which only that home could release. | A probe releases what it waits for, and the hold ends by the primary's own clock. |
| With two of three nodes cordoned and the third dead, some clients hung. | They had been told only of the third. | The directory's replicas are listed too, unless the nodes in service are a majority. |
| The others never finished a long upload. | The cordoned nodes sent them to each other. | A node gives way only while it hears from one in service. |
| On 30 nodes, a group once skipped part of an entry as malformed. | A home probed a pile that an adder had just emptied. | Such a pile is not probed. |

The first came from reading. Faults at random missed it, since the record's workers all share their keys, and any other home's pile releases a key.

## What was left

- A contribution of the wrong shape fails its round at once only if all parties have come. Otherwise that can take the hold's 10 s.
- Heaps of 1 GiB take one allreduce of 64 MiB, and refuse most later rounds with `FULL`: 7 of 8, against 6 of 8 in 0.4.0. They take rounds of 32 MiB.
