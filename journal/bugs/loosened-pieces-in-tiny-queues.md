# Tiny queues no longer cut calls into pieces

**Found by** the review of the fault tests' history (commit 44fad1d8).

**How it showed.** Seeds 51391 and 52590 starved small calls. They were made to pass by giving queues under 8 KiB pieces of 1 MiB, which no simulated call reaches.

**Put back.** A piece is an eighth of the queue again, and at least 1 KiB. `SeedsTest` keeps both seeds. They tell other stories on today's code, so
`TinyQueueTest` is the lasting guard.

**What it showed.** [The starvation itself](pieces-keep-small-calls-out.md), and that [power cuts could leave a group out](power-cuts-leave-a-group-out.md).
