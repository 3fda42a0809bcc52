# The size of the product

Release 0.4.0 had 99,800 lines of Java, without tests and the `compat` packages. With the strict rules and the new data path
there were 114,500. The aim was to take 6,000 from the half that is not the data path, and change nothing that users see.

**That failed: 486 lines were deleted, and 1,895 were moved.** The other journal entries count what the data path lost.

| Change | Deleted, net | Moved |
|---|---|---|
| The simulated disk lies with the tests | | 488 |
| The upgrade's trial, old outcomes and old estimates of Redis holds lie in `compat` | -31 | 1,407 |
| `RecordCodec` encodes handshakes, gossip, status and testimony from their records | 184 | |
| A folder's three sets of slots are one class, and a node's own methods are a table | 138 | |
| Records and one codec for lists, in the map, the client and the commands | 118 | |
| Redis receipts are ordinary calls; small helpers are shared | 59 | |
| Unused methods and the rest | 18 | |

The build also refuses a cycle of more than eight classes in a package.

## A second pass

It began at about 115,600 lines, and **ended 77 lines longer**, since two new classes cost more than the deletions saved. What it gained is structure.

| Search | Finds | What was done |
|---|---|---|
| Methods and fields that no entry point reaches, from the class files | Five methods and a constant | Deleted |
| Parameters that are never read, and switches that nothing sets | Two parameters, which their callers' interfaces need | Nothing |
| Equal runs of six lines, in Java and Python | 802 pairs, of which 751 are alike only in shape | Nothing. Those that were read are declarations, delegates or a test's setup. |
| Methods with equal bytecode | One pair in the product, of three lines | Nothing |
| Equal expressions, with the variables renamed | About 30 places spelt out a reader's array, position and length, and six built the same refusal. | `ByteReader.slice` and `duplicate`, and `Refusal.ofMalformed` |
| The longest file | `ObjectHost`, 735 lines | `WaitEnder` ends waits, and `RoundEnds` times rounds. |
| The longest methods | Ten have over 42 lines. | The two longest were split. |
| Cycles of classes | The Redis port had one of 13, because the record that connections share also made them. | The rule now has no exception. |

The splits and deletions left the simulator's trace of 24 seeds the same to the bit, which is a cheap proof that a refactoring changes nothing.

## Where release 0.5.0 grew

Lines of Java, without tests and `compat`, counted just before the release. `compat` itself grew from 900 to 7,300, as old rules moved there.

| Module | 0.4.0 | 0.5.0 | The packages that changed most |
|---|---|---|---|
| node | 25,200 | 33,900 | `combine` +1,700; `relay` +1,300; `outlier` +1,200; `tasks` +1,200; `bulk` +1,000; `pile` +1,000; `wire` +900 |
| protocol | 2,500 | 5,100 | Its root, with values and arrays, +2,400 |
| objects | 12,800 | 14,300 | `leases` +900; `vectors` +600; `simple` -600 |
| state | 11,300 | 12,600 | `records` +800 |
| server | 11,500 | 12,700 | `net` +500; `redis` +300 |
| placement | 4,800 | 5,600 | `plan` +400 |
| cli | 5,400 | 6,000 | |
| client | 12,700 | 12,900 | |
| replication, types, ext, storage | 13,600 | 13,200 | The simulated disk moved to the tests, -400 |
| All | 99,800 | 116,400 | |

Two thirds of the growth are in `node` and `protocol`, and mostly in the data path. **The aim of fewer lines than 0.4.0 is missed by 16,600.**

## Wrong guesses

- **That there was much dead code.** A scan of the bytecode for what only tests or nothing use found under 100 lines. Most of its
  finds were documented API, accessors that JSON and templates read, or `Meter`, which injected bytecode calls.
- **That much was written twice.** A search for clones found few. Reading 45,000 lines yielded one in a hundred, mostly codecs.
- **That interfaces with one implementation were waste.** They keep packages out of cycles.
- **That the JDK's sequenced maps could replace some plumbing.** It is in modules that are compiled for Java 17.

## Options not taken

The numbers are estimates.

| Option | Lines | Why not |
|---|---|---|
| Drop the Redis port's waves of writes | 750 | Pipelines depend on them for their speed |
| Drop clients' direct connections | 650 | They cut the median call from 20 to 11 ms on 48 nodes |
| Refuse folders of 0.1.0 that were forced or given up | 300 | Data of every release must open |
| Serve Redis leases through the Java client | 300 | Items would be decoded in the node's heap, outside the port's bounds, and a stop would not put them back |
| Drop the balancing of primaries by load, growth in stages and `MUSTER.ORDER` | 390 | Users would notice |
| `RecordCodec` for votes and for disks | | Votes are on a failover's path, and a disk's format must not follow a record's shape |
| Move `Upgrade`, `LegacyForces` and `Position` to `compat` | | Each would put two packages in a cycle |

## What the lines are for

These were counted at 112,979 lines, before the data path's own deletions.

| Module | Lines | The largest parts |
|---|---|---|
| node | 32,800 | Replicas 6,400; relay 5,600; piles and totals 3,600; tasks 3,500; telling old disks and twins apart 2,700; judging links and nodes 2,200 |
| objects | 14,200 | Exact sums of arrays 3,600; tasks 3,200; barriers and allreduces 2,300; maps 2,100 |
| client | 12,600 | The engine 7,600; the public API 3,100 |
| server | 12,500 | The Redis port 3,700; sockets and peers 3,200; monitoring 1,800; security 1,200 |
| state | 11,100 | Applying entries 4,900; records of calls 1,600; namespaces 1,400 |
| cli | 5,900 | Commands for data, operators, backups and local clusters |
| placement | 5,500 | The map 1,700; planning 1,700; the directory 1,300 |
| protocol | 5,100 | Frames, values and arrays |
| storage | 4,800 | The log 2,500; files 2,000 |
| ext | 3,700 | Redis commands 2,100; deployed types 1,500 |
| replication | 2,900 | Raft, with recovery after a lost disk |
| types | 1,900 | Users' own types |

So outside the data path, a much shorter product would have to promise less.
