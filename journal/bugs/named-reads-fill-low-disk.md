# Named workers' reads filled a low disk, and the nodes halted at every start

**Found by** the independent test of the core under shortage.

**How it showed.** Three nodes with 340 MiB of disk said `FULL` at 42 MiB of data. Ten named workers then only paged through it. Their results took
the state to 486 MiB, and at the next save the nodes exited with `No space left on device`.

**Cause.** A low disk was only a flag, which stopped methods that add data. Results, and a burst of sparse merges that came before the flag was set,
were checked against the heap alone.

**Fix.** The room that a node offers its groups is the less of what its heap can hold and what its disk can save. A group's next snapshot counts at
the size of its state, where it counted at that of its last file. Offers are written into each entry, so no gate is needed.

The first version kept three quarters of the reserve free even if another program had taken part of it. One such node then stopped all named workers, and even
their checkpoints, which the independent test of the nodes' fixes found. The shares are now of whatever is left, and a small checkpoint always passes.

**Cost.** One replica that could not save more results refuses them for its whole group. A disk counts as low sooner, by up to the size of the largest group. The manual's sizing leaves room for that.

**Tests.** `SmallDisksStoriesTest`.
