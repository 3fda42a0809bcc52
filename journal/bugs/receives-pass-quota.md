# Leases of small items took a namespace to seven times its quota

**Found by** following an earlier tester's lead on real nodes. It has no case.

**How it showed.** A queue of 21,801 integers filled a quota of 1 MiB. One client then called `receive(ttl=3600)` 21,800 times, and the namespace held 7.3 MiB.

**Cause.** A queue lends whatever the quota, since that is how it drains. [The fix for permits](leases-pass-quota.md) took its leases to be bounded by its
items, but a lease takes about 300 bytes, and a small item under 50.

**Fix.** At the last step of a quota, when the objects have grown by three sixteenths of it since they passed it, a queue does what it does on an
overfull node: it puts a request off while it has another loan. That is `LogRules.holdsLoansToQuotas`. The same program now gets 1,200 items, at 1.4 MiB.
Once it had confirmed those, 1,000 takers took 21,000 items, and all that took 2.6 s.

`FULL` would be a clearer answer, but a crowd of takers can reach that step by itself, and they are promised that they can drain the queue.

**Cost.** Until enough leases end or the quota is raised, further receives and takes wait. They are not yet in the queue's line, so a wait limit does not end
them, and a `poll` can miss its deadline. A program that receives everything before it confirms anything needs a quota with room for its leases.

**Tests.** `FullQueueStoriesTest.leasesOfSmallItemsKeepNearTheQuotaAndEveryReceiverGetsItsTurn` and `GroupLeasesTest.farOverAQuotaAQueueLendsOneItemAtATime`.
Wait limits [now end such requests](take-waits-past-its-limit.md).
