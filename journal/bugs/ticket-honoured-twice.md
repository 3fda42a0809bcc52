# Two wrong folders of five gave numbers twice, since a ticket was honoured twice

**Found by** a new independent test of [the safe rule for five replicas](two-wrong-disks-of-five.md). Release 0.7.0 has it too.

**How it showed.** B stopped, and left its ticket with H. H was cut off and kept running, and a copy of it took its place. A copy of B counted by the new H and one more node, and B's original by the old H's ticket and the other two. All 64 counters gave the same number on both sides.

**Cause.** A ticket is honoured once only if its holder's folder is right. With a ticket, any two trusted answers were enough, so the two B's needed no witness in common.

**Fix.** Two answers are enough only if one of them is the holder's, as a trusted voter of that group. Any other voter's answer brings the watermarks that dismiss a holder which has been passed over, and its answer then no longer counts. Otherwise a ticket needs three answers, and two such sets share a right folder.

**Cost.** A node that stops with SIGTERM beside two dead voters of a group waits for one of them, or for `trust-disk`, if its holder is not in that group. Three replicas are unchanged.

**Test.** `TwoWrongOfFiveStoriesTest.aTicketThatIsHonouredTwiceLetsOnlyOneFolderCount`. Neither `FatesOfFiveTest` nor the seeds copy a holder while it has a ticket.
