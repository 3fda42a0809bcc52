# The one replica that still had the lost calls was overwritten in silence

**Found by** the independent test of suspected losses, beside `suspects/two-old-disks-and-late-boot`.

**How it showed.** Once a group had gone on from old disks, the node that still had the calls came back. `status` said healthy, or only that a replica was catching up.

**Cause.** A replica refused entries that contradicted what it knew to be committed, and only logged that. It took a snapshot without any check. And nothing showed that a node which counted was refused by another.

**Fix.** Such an entry, or a snapshot whose eras do not lead on from the replica's own, marks it as overruled. It then goes the way of an outvoted one: its state is kept as a file for `salvage`, `status` exits with 1 until that is deleted, and only then is it refilled.
If the nodes refuse each other, so that no entry passes, `status` names the node that counts, the node that knows better, and the folder to keep. That adds one component to a node's status, which 0.7.0 ignores.

**What cannot be seen.** Since [the safe rule](two-wrong-disks-of-five.md), all this takes a majority of wrong disks, or a wrong `trust-disk`. A replica knows only of the calls whose commit it had heard of and saved, so the last second before a power cut looks like any unfinished tail.
A replica that was replaced by a repair while it was away is deleted on its group's word, which carries no eras.

**Test.** `OverruledReplicaTest`. Each of the two checks was taken out in turn, and its story then failed.
