# The allreduce's model excused too much once any group was short of room

**Found by** the review of the fault tests' history (commit f403ffe8).

**How it showed.** After any group had once offered under 256 KiB, every allreduce in the run might forget a total at each contribution, and every
contribution of unknown outcome might have failed its round. A wrong `ABORTED` or "too old" passed in all such runs. The many guesses also
left the search undecided for seeds 61344103 and 80043665.

**Put back.** `WatchedAllreduces` reports each round that a replica fails for a refused call, and each total that it forgets while the entry's room is
less than the object holds. The history allows only those, in that object, and from that instant. A refusal also needs a party that was told
`FULL` or got no answer.

**What it showed.** That commit had also taken the refusals out of real clusters' records, where nothing reports a shortage. So the fault suite's `full-disk`, which is not in
the short form, failed on rounds that had rightly been aborted. There, an answer of `FULL` now shows the refusal, and that this allreduce may have forgotten the rounds that had begun by then, but never its last two totals.

**Tests.** `HistoryTest.anAllreduceForgetsNoMoreThanAReplicaSawItForget` and `aContributionOfUnknownOutcomeHasFailedItsRoundOnlyIfAReplicaRefusedIt`.
