# A node took a forgotten partner for a bystander, and was never refilled

**Found by** the simulator, in seed 131000155 on 65a76fc7, with its work narrowed to random calls and flipped bits favoured.

**How it showed.** Damage to B's log took its replica of the one group that it shared with D, which led that group. Only D had seen the lost
writes, so only D refused B. B recovered in its other groups, and the shared group lacked a replica for good.

**Cause.** A node that is trusted in its groups does not start over for a bystander, and it knew its partners only from its replicas. D did not
drop its watermark, since it votes with B.

**Fix.** A node also asks to start over if the cluster map puts it in a group with a node that refuses it. That still takes the usual vote.

**Cost.** None that we know of.

**Test.** `RejoinStoriesTest.aFolderStartsOverForAPartnerWhoseGroupItHasForgotten`.
