# Rows: what a relay can save of a small round

This follows [the pace of a small round](pace-of-a-small-round.md). A round has 6,000 workers and 4 KiB of doubles, with the claim in a trip of its own.
CPU is in ms for a round, on three nodes together. **The aim of 34 ms is still missed by a factor of two.** Each timing is one run, and old and new ran in different sittings.

## The problem

Relays took about 300 ms of CPU, which on nine threads is the whole aim. The plan was a relay that matches each frame against its connection's last shape, and moves a cohort as one.

| A warm relay's profile, before | ms |
|---|---|
| The kernel: two reads and two writes for each worker, as an unreplicated server has | 171 |
| Adding merges to piles, of which the loops that add take 8 | 36 |
| Netty, JNI and cutting frames | about 20 |
| Fetching cold calls and sessions; scanning pending calls | 11; 2.4 |
| Fingerprints | 3 |
| All other work on calls, chains and replies | about 31 |

So a cohort as one could save about 26 ms by estimate, or 3 ms of the round. It would be a second path of some 500 lines, for chains that repeat.

## What was built instead

A frame is one short request, and a lone call is a chain of one. A short call is checked as before, and is then only a row of a sheet: it has no object, timer, credit
or table entry of its own. A sheet's tags are consecutive, so a group answers a list with one range, and all its workers share one result. A row that does not simply
succeed becomes a `PendingCall` again under the same tag, in `PendingCalls.leave`. No shape is remembered, so every client and every chain takes this path.

**By itself it gained nothing that could be measured.** Fetching fell from 11 ms to 5.5 and the scan went, but the relays' user time was 105 for 103, in a build that also inlined
less. It is kept for its tags, which let groups take a list as one crowd. A killed primary's worst wait was 868 ms with it and 872 without, on a machine too small for that load.

With no sockets and warm caches, a worker's claim, arrival and read take the relay 1.0 to 1.2 µs, however much is inlined. That is 7 ms a round. The same code takes several times as long
between system calls, so what remains is most likely cache misses, and skipping checks for a known shape would not remove those.

## Fresh nodes

Eight seconds after the load began, two threads of each node were still compiling. That takes 17 s of a node's CPU, over 1,800 methods, and the relay has only a ninth of it.
So a smaller relay cannot help, and flags can.

| Flags, on a quiet machine | Round, ms |
|---|---|
| None | 102, 112, 156 |
| None, after 22 s | 78 |
| The JVM's own limits on traps | 117, 183 |
| The compiler at nice 19 | 154 |
| C1 alone | 125 |
| **`FreqInlineSize=100`, `InlineSmallCode=1000`** | 93 |
| Those, and the JVM's own limits on traps, which [failover](failover.md) pays for | 74, 84 |

In a later sitting, with the ahead-of-time cache, the round took 69 ms with less inlining and 91 without. The relays' user time was 153 for 120, so a warm node does pay.

## Reruns

With 1% of the workers run again in each round, every cohort was given up on. A rerun's old arrivals were answered from their records at once, and its home took each for the release of the cohort that
was gathering. Such an arrival now joins only when it is said to be parked. On a shared machine the nodes' CPU fell from 1,066 to 795, and the round from 184 ms to 165.
The rest is the replay: up to 20 rounds of four trips each, one after another. Looking up all of a chain's records at once would halve those.

## Where it stands

These are from one quiet sitting, 8 s after the start, with the same day's crowds and cache.

| | Muster | Beside it |
|---|---|---|
| 4 KiB: the round; its p99 | 69; 124 | An unreplicated server: 19; 33 |
| Its CPU: nodes; load | 581; 370 | 205; 208 |
| With four relays; with longs; with the claim in the release | 70; 55; 62 | |
| With reruns, which close their connections between rounds | 101 | |
| 32 KiB | 132 | 49 |
| 32 KiB, one call at a time | 213 | Release 0.4.0: 214 |

Relays have 337 of the 581, node threads 83, followers 52, the compiler 44, and logs and bulk links 43. In a round of 79 ms, releases were written from 3 to 18, the last merge was added at 53,
and **totals took the last 25**, in which most cores are idle: 11 until the last reached its primary, 9 to commit and apply it, and 4 for the arrivals. At 32 KiB that tail is 44 of 132.
No one thread holds it up. On a shared machine the node threads spent half of it waiting or reading, and a fifth applying.

On a shared machine with nodes of three cores, TLS took a round from 97 ms to 134. With arrivals spread over a second, the last release came 41 ms after the last arrival.

## What gave nothing

The first five were drawn at random within one run on a busy host, with four relays, against 89 ms. Each has 28 to 49 rounds, so 4 ms is noise.

| Change, by itself | Round, ms |
|---|---|
| A relay reads between a release's writes | 93 |
| A cohort is waited for half a round | 86 |
| Naps four times as long | 86 |
| Calls are passed on after 4 KB | 87 |
| One batch in flight | 86 |
| Reno for BBR on a node's loopback sockets, on a shared machine | 100 and 117, against 102 and 101; 4% less in the kernel |

The wrong guesses were that a relay's bookkeeping was its cost, and that a small relay would warm a node sooner.

## What is left

The gains are estimates.

| Option | ms of the round |
|---|---|
| Encode, log and apply a node's groups side by side, as the prototype does | up to 15 |
| A flat pile for one dense block, in place of twelve objects that all relays write | 2 to 3 |
| Fetch a client's objects together, which helps only a process with thousands of clients | 1 |

## Planted bugs

| Bug | Caught by |
|---|---|
| A row leaves with another's fingerprint; without its pile; without its place; as a read | `RoundStoriesTest`, where a node dies with the round half logged, for each |
| A chain goes on after a failed part | Its stories of a rerun inside a total |
| A reply gets the last one's result if that is as long | 44 stories |
| A dead client's rows stay | The dead worker's story, and `CallSheetsTest` |
| A rerun's old arrival joins the cohort | Its own story |
| A range of numbers ignores its step | Only `CallSheetsTest` |
| A restarted relay reuses its tags; equal results share the first one's entry | No story of the four classes that were run. `CallSheetsTest` now has a case for each. |
