# Admitting every call

## The problem

Room was checked where a method remembered to ask, and only for what it kept. Results of methods that change or wait, whole Redis
scripts, working copies, splits and restores went unchecked. Each could commit an entry that no replica could apply, at any start.

## The rule

Before its first change, a logged call has room for what it adds and for its result, or it is put off or refused. Work that is made of
several calls is admitted once, by a bound from its bytes and the stored sizes. Working copies are kept to one value at a time, which
needs no gate and rescues old logs. Whatever no check foresaw is charged afterwards, and a backstop then puts off ordinary calls.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who checks a result | A read afterwards, and any other method before its change | Letting `complete` refuse by default. A method that had already changed its object would then run twice. `BurstsTest` runs every method instead, and fails for one that no shape suits. |
| When the backstop holds | After a call has itself passed the ceiling, which a saved flag remembers | Whenever the charges are above the ceiling, which was built first. A new or lagging replica offers a low one, so counters waited 70 ms at each split, where a test allows 50. |
| The result of `take` or `remove` | Never refused. One long result may pass the ceiling, and the next waits for the replicas to apply it. | Asking for a grant, which a node past its reserve never gives. Counting it against the room, after which a named consumer could never take a large item. |

## What it costs

Three nodes of 256 MiB were filled through the Redis port by one connection, twice for each build. The machine's load was about 50 on 32 cores.

| | 0.3.0 | With the rule |
|---|---|---|
| Values of 1 MiB held | 105, 104 | 102, 102 |
| Values of 8 MiB held | 13, 13 | 11, 11 |
| Small keys held, in thousands | 1,015, 1,017 | 1,010, 1,010 |
| A pipeline of 256 `SET`s, in ms | 7.7, 5.6 | 5.9, 4.7 |
| A `merge-all` of 1,000 keys of 128 doubles, in ms | 38, 26 | 26, 22 |
| A `put` and `take` of 1 MiB, in ms | 23, 16 | 28, 20 |

The times are within that machine's noise, but for the last. That run hashed each result twice, which was then removed. Other clients'
`set` and `merge` reserve what they did, or less if it is over 32 MiB.

## What is left

- An unnamed client's `remove` and `take` are never refused, unless the `take` [must wait](bugs/waiting-takes-exhaust-full-node.md). Their results could once take twice what their items did, and are now
  [kept in chunks](bugs/dead-takers-exhaust-full-node.md).
- A log of version 3 that holds more results, keys or splits than the heap must replay as it did.
