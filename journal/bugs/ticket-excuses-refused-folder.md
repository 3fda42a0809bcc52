# A refused folder counted again, by an old ticket

**Found by** the independent test of earlier suspicions.

**How it showed.** As [with a dead partner's word](dead-partner-vouches-for-refused-folder.md), but A had last started by a ticket. It did
doubt its disk when B refused it, and then recovered from C alone. Eight counters at 5 gave 3.

**Cause.** A ticket, like `trust-disk`, says that the disk was current when the run began. It excused witnesses for the rest of the
process's life.

**Fix.** A partner's refusal cancels the excuse, and none is taken while the refusal stands. It costs nothing more.

**Test.** `IdentityStoriesTest.aFolderThatAPartnerHasRefusedDoesNotCountByItsOldTicket`.

**Case.** `leads/ticket-excuses-refused-folder`.
