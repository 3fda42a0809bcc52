# An old refusal answered a new wait

**Found by** the simulator, in seeds 112000381 on a1a5d282 and 113000286 on b34306d8.

**How it showed.** A barrier in round 2 had no parties, yet `await(2)` failed at once with "round 0 of the barrier has 3 parties, not 2".

**Cause.** An equal wait had been given up seconds before, and then refused. The client kept that result for whoever resumed the wait, though
it had left nothing to resume.

**Fix.** Both clients forget a given-up wait that ends with `FAILED` or `FULL`, as they do one that reached its limit. They still keep
`ABORTED`, which its party must hear.

**Cost.** The next wait asks the cluster.

**Test.** The trace "a wait that was refused after its caller gave up is made afresh", which both clients run.
