# A broken chain's call could pass for a later one

**Found by** the review of the fault tests' history (commit 18039318).

**How it showed.** A broken chain gives its positions back, so two changes of one object can have the same position. `ChainedCalls` knew a change by that alone, and took it
for the later of the two. So if a rerun's chain had gone on after its failure, the check of chains would not have said so.

**Put back.** A call is known by its arguments too. The later call is preferred only if the two are equal in every byte of their operations, or for a member of a combined call,
which has no arguments. No replica can tell those apart either.

**Test.** `ChainedCallsTest`.
