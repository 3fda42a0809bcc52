# In a cluster of two, a founder that was prepared again never came back

**Found by** the simulator, in seed 210000189, once it [harmed disks in groups of two](simulator-lacked-restores-and-unequal-nodes.md).

**How it showed.** One of two founders lost its disk, and `init` was run on it again. It waited for ever to be admitted, and the cluster
served nothing. On real processes that repeats with the second founder, even after `trust-disk`. The first has another way in, which the simulator lacks.

**Cause.** A late founder joins only on the directory's word, and a directory of two has no majority without it.

**Fix.** If the directory may have under three voters and the founder is one of them, it takes its number from a member's map, as a blank node with `--join`
does. That gives it no vote.

**Cost.** To create a cluster of two again under its name, stop both nodes before you prepare either, as with three.

**Test.** `TwoNodeStoriesTest.anEmptiedFolderIsRefilledOnTheOperatorsWord`.
