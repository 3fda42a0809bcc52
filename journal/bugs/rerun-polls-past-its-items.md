# A named `poll` passed over the item that its own earlier try held

**Found by** the independent test of the clients and connectors, as `callers/rerun-polls-past-its-items`, in Python, Java and the Redis port.

**How it showed.** The only consumer of a queue was killed and run again, or ran twice at once. It was told that the queue was empty while an item was left, or got 1, 3, 4, 5, 2. The null was recorded, so every rerun ended there too.

**Cause.** A named `poll` or `take` is a lease under a random key, and then a numbered confirm. Nothing tied the lease to the name. So a lease that a dead run, a twin or a dead node's port had left hid its item from the next try, and from the next call.

**Options.**

| Option | Result |
|---|---|
| A key from the call's name and number | A late twin's lease for one call still hides the item from the next. |
| The request takes back what its name holds | Concurrent steps under one name take each other's items for ever. |
| The confirm always removes the oldest item, in one entry | Right, and one trip shorter. But a client then never knows which item is at stake, so a given-up `take`'s error and `close` could not hold it, as `ItemOwnersTest` requires. The Redis port could not leave an item that is too large in its place. And a `take` still needs a lease to wait with. |
| The queue checks the confirm, and removes the oldest item itself only when the check fails | Chosen. |

**Fix.** All the leases of a name have one holder, which is a hash of the name. From version 8, the queue counts that holder's items as free for its confirms.
A confirm that would pass over an older item, or record null beside one, gets `LEASE_LOST`, which is not recorded. The client then has `confirm-poll` or `confirm-take` remove the oldest items in one entry, which cannot be overtaken.
A first version also ended the refused lease, for the sake of 0.7.0's clients, which do not release one. `RandomCallsTest` requires that a refusal changes nothing, so the check now applies only to a lease that has its caller's holder.
For many items, the check also refuses a batch that another try has cut short.

The methods keep their names, and their arguments are in no fingerprint, so 0.7.0's records still match. The two new arguments are keys that no lease has. Version 7 answers those with `LEASE_LOST` too, so a client need not know its cluster's version.
Any other form would have had version 7 record `BAD_ARGUMENT`.

A holder's leases are indexed by their oldest items once a confirm meets a second lease, so thousands of concurrent steps cost logarithmic time each.

**Cost.** An undisturbed call takes the trips that it took. One that meets another try takes one more, and until an upgrade is finished an empty poll takes two more.
If a call is given up in that extra trip, its error cannot hold the item, which is then only in the record. The death of one run ends the waiting leases of its twins, which ask again.
A `take` with no limit may still wait up to ten seconds behind a frozen twin's waiting lease, but gets its items in order.

**Tests.** `OldestItemTest` strikes a worker after each frame, for each of the four calls, numbered and keyed. There are also `test_no_run_passes_over_the_item_that_a_stalled_run_holds`,
`RedisPortIT.aNumberedCallGetsTheItemThatADeadNodeWasTakingForIt`, three tests in `GroupLeasesTest`, and two traces.
