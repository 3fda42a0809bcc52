# A new method that was refused runs after the raise

**Seen** by the simulator's seed 7369, on the first day that it drew a method of version 7: a consumer got items whose `put-all` had failed with `DidNotHappenException`.

**Cause.** A relay that was not yet raised refused every copy of a new method's call by itself, so that its words could name `upgrade finish`. The client's first copy was
stuck on an earlier connection, and reached its node after the raise. No record of the refusal stood in its way. A named client's rerun could likewise be refused a call that its first run had made.

**Fix.** A relay refuses only reads and an unnamed client's first copy. Any other goes to its group, which records the refusal, and the clients replace its old words.

**Test.** `RollingUpgradeStoriesTest.aNewMethodThatWasRefusedDoesNotRunWhenAnEarlierCopyArrivesAfterTheRaise`.
