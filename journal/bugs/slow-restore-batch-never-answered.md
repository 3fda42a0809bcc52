# A restore's batch that was slow to log was never answered

**Found by** the simulator, in seed 210000865, once it [ran restores](simulator-lacked-restores-and-unequal-nodes.md).

**How it showed.** On slow disks with a tiny queue, a restore never ended, and one group logged pieces without pause.

**Cause.** A crowded relay hands a call back after about 2 s, and the client sends it again. Other calls' copies are then answered from their records. A batch
has no record, so each copy went through the log again, and was handed back in its turn.

**Fix.** A primary answers a copy of a batch that it has loaded. No entry applies differently.

**Cost.** None.

**Test.** `SlowRestoreTest`.
