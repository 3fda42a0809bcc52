# Which cluster a client is in

Workers whose addresses led to two clusters drew every index twice. In 0.4.0 a client greeted its other addresses, and a balancer six more times.
That took 272 lines in the two clients, and could not find a cluster that was silent, or one that a balancer never showed it.

Now a client calls objects only if it was told its cluster's id, or if the cluster says that every given address is a member's own.

| Question | Answer |
|---|---|
| Does a name count if it resolves to members? | No, apart from `localhost`. A name server can split workers as a balancer does. |
| Do a worker's credentials count? | Only with a run token. They are made before the cluster has an id, and its replacement usually gets the same ones. |
| Who enforces it? | The client, which asks once. A node that judged every connection would refuse a long-running client once the map had forgotten an address. |

## Wrong guesses

- I let the home answer at once from its own map. That refused the address of a node that had just moved or joined. It now reads the directory, and again 3 s
  later, before it refuses. 1.5 s was too short for a moved node to be listed. The wait delays only a refusal.
- The map kept one former address of a member, and the simulator moves a node several times. It now keeps eight.

## Cases that the rule refuses

These scripts call objects through a proxy with no id. Each was run against a build that noted its refusals. The three with a star still pass, and prove nothing.

| Script | The project's test |
|---|---|
| `java/balancer-client-stays-on-cut-off-node` | `AddressesTest.aPinnedClientThatIsToldToMoveOnDialsItsBalancerAgain` |
| `java/lost-reply-no-room-doubles-call`* | `test_a_chain_that_found_no_room_halfway_goes_on_from_there_after_a_checkpoint`, which loses no reply |
| `leads/close-hides-expired-take` | `closingHandsOverAnItemWhoseConfirmNobodyAnswers` |
| `leads/restore-uses-up-leases` | `RestoreTest.aLeaseLosesNoTimeWhileTheRestIsLoaded` |
| `losses/async-close-loses-item`* | `test_closing_takes_an_item_back_from_a_task_whose_loop_has_stopped` |
| `python/slow-tunnel-resends-for-ever` | `test_an_upload_that_buffers_hide_is_not_begun_again_for_ever` |
| `record/known-close-hides-named-lease` | None, since a named client cannot acquire |
| `record/known-expired-acquire-keeps-permit` | `twoHoldOnePermitOnlyOnceTheFirstLeaseHasExpired` |
| `sets/frozen-worker-stages-for-ever` | `test_a_worker_that_has_lost_its_lease_takes_one_up_to_upload` |
| `sets/many-loops-lose-leases` | `test_the_leases_of_many_loops_are_renewed_together` |
| `sets/resent-part-counts-wrongly` | `StagedRoomStoriesTest.aPartThatIsSentAgainThroughANodeWithAnotherHeapCountsOnce` |
| `sets/slow-link-stages-for-ever` | `test_a_large_attempt_over_a_slow_link_is_sent_once` |
| `tasks/dead-winner-sent-back` | The nearest is `aBatchIsAppliedThoughItsNodeAndWorkerDieAtItsCommitAndTheDriverSeesItAtOnce`. |
| `tasks/task-merge-alls-reordered`* | `test_large_merges_count_once_if_an_attempt_is_cut_short_and_the_next_reorders_them` |

With `ID@address`, all of these pass but the two in `record`. The first acquires under a name, and the second still cannot set itself up.
