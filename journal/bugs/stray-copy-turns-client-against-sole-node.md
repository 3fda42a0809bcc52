# A stray copy of a cluster of one turned clients against the original

**Found by** the simulator, in seed 210000232, once it [harmed sole voters](simulator-lacked-restores-and-unequal-nodes.md).

**How it showed.** A copy of the only node's folder was started, and rightly served nothing. A client met it, went on to the original, and failed
every call from then on with "the cluster has gone back in time".

**Cause.** The copy told the client how far its disk had got, and the original's history does not include that epoch.

**Fix.** A cluster of one tells clients of its disk only once one of its groups has a primary.

**Cost.** None.

**Test.** `SoleVoterTest.aCopyThatNeverServedDoesNotTurnAClientAgainstTheOriginal`.
