# Many items in one call

**Problem.** A queue moved one item for each call, and a take was two calls. A program that feeds thousands of workers spent its one core on them.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How are many items held? | One lease holds them all. | A lease for each would need a renewal and a message to the standby for each, or new forms of `renew`, `release` and `confirm` with partial outcomes. |
| What does the group keep? | A lease's further items take the numbers after its own, so the table of leased items and the snapshot are unchanged. | A list for each lease would have been a second form of every record. |
| How does a named take record them? | With the old `confirm-take`. The record ends with MOST, and the client reports `DIVERGED` if that differs. | New methods whose arguments do not count would have changed a refused call's fingerprint at version 6, where replicas of 0.6.0 hash it. |
| How are the items passed? | As a run of arguments. | A list would take one of a value's 30 levels, and the command line would need JSON. |
| Who says `upgrade finish` when a node of 0.6.0 refuses? | The clients, which replace the old words for a listed method. | A group cannot, since its refusal is hashed. |

The price of one lease is that its items are confirmed together. A consumer that has done only some puts the others back itself, or asks for fewer.

An empty poll's record has no MOST, so a rerun that polls for another number is not told that it differs. It gets no item either way.

The Redis port refuses the three methods that hand items out. It measures a reply before it confirms, and a pipeline already shares its round trips.
