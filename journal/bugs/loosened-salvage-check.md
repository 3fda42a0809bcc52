# A salvage could lack any range once one group had no copy

**Found by** the review of the fault tests' history (commit 77441f75).

**How it showed.** If `status` knew of no copy of one group, the simulator accepted a salvage that lacked any other too. It had also stopped counting slots.

**Put back.** `StatusAdvice.salvage` requires every slot and the directory. It excuses only the slots of a group for which `status` advises a restore, and
only those of which no node with an unharmed disk holds a state.
