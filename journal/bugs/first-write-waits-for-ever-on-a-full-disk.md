# A blank folder's first write waited for ever once it had met a full disk

**Found by** the simulator, in seed 1100028742 on c255862e1. No release had it.

**How it showed.** A node that joined on a blank folder while its disk was full never started, though room came back.

**Cause.** A write that meets a full disk is tried again at the node's tick, and a node that has yet to start has none. `FolderEdit` had the same gap, by reading.

**Fix.** Both try again while they wait.

**Test.** That seed, on that commit with this change. `FolderEditTest` holds the other wait, which never ends without the retry.
