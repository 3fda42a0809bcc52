# A restore that did not fit killed every node

**Found by** the second independent test of the operator's tools.

**How it showed.** A backup of 200 KB held 50 sparse sums of a million doubles. Restoring it into heaps of 256 MiB killed all three
nodes, and again at each start. So did queue items of 50 MB.

**Cause.** A batch was checked only for whether any room was left, and was sized by its bytes in the file.

**Fix.** `restore` weighs each saved vector without unpacking it, and sends the sum with its batch, which is admitted against the
ceiling. It tells the groups of its largest item first, and they refuse one that a call could not bring. Batches of over 4 MiB go one at
a time, and their fragments are counted.

**What else was weighed.** A group cannot weigh a later piece by itself, as the piece lacks its vector's layout. The command sees each
object's parts in order.

**Cost.** A batch of sparse sums waits for a grant, and large items load one by one.

**Tests.** `RestoreTest.vectorsThatAreSmallInABackupAreWeighedBeforeTheyAreUnpacked`,
`aBatchWaitsForRoomToUnpackAndIsRefusedIfThereIsNone` and `aRestoreDoesNotBeginWithAnItemThatNoCallCouldBring`.
