# A refused folder went on counting, on a dead partner's word

**Found by** the independent test of earlier suspicions.

**How it showed.** C died. A froze, and its folder was moved and served with B after a truthful `trust-disk`. The old A woke, and B refused
it. When B died and C returned, A and C gave 3 for eight counters that had reached 5.

**Cause.** A refused node doubted its disk only if no partner accepted it, and C's acceptance from before the freeze never expired.

**Fix.** Any partner's refusal ends the trust of every replica, durably, and no recovery ends while it stands. Counting only fresh
acceptances was suggested, but a C that had slept too would give a fresh one, and the two would serve old data as before.

**Cost.** A partner that was misled by a stray copy takes the true node out until it has started over. Before, that node went on voting
meanwhile.

**Tests.** `IdentityStoriesTest.aFolderThatAPartnerHasRefusedDoesNotCountOnADeadPartnersWord` and `...DoesNotCountBesideOneThatSlept`.

**What was left.** The simulator's seed 92000616, with joins and drains favoured, took a replica that was being filled for a sign of the refusal,
and killed the partner before that had objected. The draw now waits for the refusal itself. But the run showed that a frozen original which only a
*bystander* refuses still served with the node that was down, as it did in 0.3.0. Stopping for any bystander would let one that has met a
stray copy take out a sound node beside a dead one. That is [now fixed](bystander-records-a-stray-copy.md) too.

**Case.** `leads/dead-partner-vouches-for-refused-folder`.
