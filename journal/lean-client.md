# What a round costs the Java client

## The problem

A worker's round took the load generator twice the CPU that it takes against the floor, a bare server with a bare client.
The aim was 1.2 times. **It was missed where the claim travels apart, and met where the release carries it.**

## Measuring it

On a busy machine, the floor's own figure ranged from 25 to 42 µs. So the sides ran at the same time on the same cores, each with 1,000
workers and a server of its own. The client's was a stub that speaks the protocol and only adds. Real nodes are slower, so the client
sleeps more often between answers and costs more than here. Each row is one run, in µs of the generator's CPU for a worker's round of doubles.

| | Floor | Before | After | With the claim in the release |
|---|---|---|---|---|
| 4 KiB, before arrays were packed | 38.6 | 60.7 | 55.2 | |
| 4 KiB | 35.9 | 58.6 | 53.0 | |
| 4 KiB, "after" being profiled | 25.2 | | 38.4 | 23.8 |
| 32 KiB, before arrays were packed | 75.0 | 106.7 | 101.0 | |
| 32 KiB | 63.0 | 93.0 | 90.8 | |
| 32 KiB | 67.8 | | | 72.2 |

"Before" never packs. The floor's client costs 10% more when it uses the JDK's sockets, as ours must, in place of Netty's native ones.

## Where it goes

At 4 KiB, 60% was in the kernel, with the same two writes and two reads as the floor makes. The client's own bookkeeping was 26%, and no
method had over 2%: the time lay on the first touch of some fifty objects, as a process's clients are cold in the cache when their
answers come. Encoding names and headers was under 3%.

## What was done

| Change | Share of the profile, before and after |
|---|---|
| An era's label leads straight to its index | 3.8%, 1.3% |
| Leases, receipts, shortcuts and proofs are null until used, and a content keeper of connections looks at nothing | 7.6%, 4.9% |
| A busy client puts its alarm off, in an array that is scanned | 0.7%, 0.1% |
| Calls, handlers, places and numbers are linked through themselves, and a chain has one array of flags | No gain shown |

The first three were timed only together. Three more changes were not timed by themselves:

- A wait pings after 800 ms, not 200, while its node speaks to the process's other clients. A node that falls silent is left as soon as
  before. This gives nothing to a process with one client.
- A long answer is gathered in an array that its thread reuses. That replaced a reader for whole replies of dense doubles, which a
  read beside a claim would have missed. Doubles pay 2% at 256 KiB for the extra copy.
- Frames are encrypted as the socket takes them, with no array for each record. The gain was within the noise.

The claim in the release gave more than all of these, since it halves the system calls.

## What was not done, and why

- **Registering a chain's shape with the node.** It would save the client that 3%, and the nodes 8 ms of 560. It would add a table to each
  connection, and a second path for every repeat to be found on.
- **Decoding a shared result once.** Each caller gets an array that it may change, and decoding a dense one is a single copy.
- **One checksum for a lent array that is sent at once.** The second pass is about 3.5% at 32 KiB. But a caller that changed its array too
  early would then fail only when a connection happened to break.
- **Touching the next clients' objects ahead of time,** or folding them into one. The profile bounds the gain at a tenth, and only a load
  generator would have it.
- **The Python client.** Its round is one send, one poll, one receive and 750 function calls, of which none stands out.

## Wrong guesses

We expected the engine to be one knot that a rewrite would shorten by much. By references in code it had no cycle, and nearly every line
serves a promise: it went from 7,647 lines to 7,604. We also expected fewer objects to halve the bookkeeping. Against the kernel's share it fell by three tenths.

## Planted bugs

| Bug | Caught by |
|---|---|
| A label still stands for an era that has ended | `ErasTest`, once a case was added |
| A label does not raise the index | The same |
| A held request's later answers pass it | The same |
| A label that is given a new era keeps the old one's index | `ErasTest` |
| The keeper stays content when its connection fails | `AddressesTest`, `ChainTest` and others |
| Two unfinished frames share an array | `CutAnswersTest` |
| A node that has told one client to move still spares the others their pings | `HomeNodeTest` |
