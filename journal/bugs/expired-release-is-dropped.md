# A clean close left a lease held

**Found by** the simulator's seeds 101 and 130, once `LeaseContest` looked for a closed client's leases.

**How it showed.** A holder was paused for seven or eight seconds, and then closed at once and without an error. Its item stayed held.
Real nodes keep records for two minutes, so it should be far rarer there. It was not tried on processes.

**Cause.** A release that no caller awaited was dropped when it got `EXPIRED`, though it might not have run. Java dropped a given-up `release` or `confirm` likewise.

**Fix.** Both clients send such a call again under a new number.

Seeds 1200001163 and 1200001578 later showed one more case. If the caller itself was told `EXPIRED`, Java stopped renewing the lease and sent nothing more, so a
clean `close` left it held for the rest of its term. Python went on, and Java now does too.

Seed 1200002050, at 7a71f40af, showed a third. Java sent a given-up release for only ten seconds, by when it took the lease to have expired. But the group had had no primary, and leases
do not age then. Java now sends it until it is answered, as Python did.

**Tests.** The published traces "a release that was given up outlasts its term, since a group's time may have stood still", "a release whose caller is told that it has expired is sent again", "closing lets go again if that call has expired" and "a release that was given up is sent again if it has expired".
