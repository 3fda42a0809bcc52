# A second restart beside a dead node lost the node's ticket

**Found by** the independent test of other tests' leads (`loose/second-restart-loses-ticket`).

**How it showed.** A node was stopped in order, ran once behind a cut link, and was restarted. All groups then waited for `trust-disk`.

**Cause.** The holder honoured a ticket only for the very next run, since a later folder could be an old copy of what a run in between wrote.

**Fix.** It now refuses only if it knows of a run in between, or the folder says that one was trusted. That adds no risk. A holder that knows of none would honour a copy from just after the stop,
and any folder whose history includes the ticket has all that such a copy has. The ticket is still used once.

**Tests.** `IdentityStoriesTest.aTicketOutlastsARunThatNeverReachedItsHolder`.
