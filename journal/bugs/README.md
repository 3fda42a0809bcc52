# Bugs by cause

Each bug stands under the one kind of cause that explains it best. They were sorted by a model, from each entry's title and the start of its cause.

## Memory or disk that nothing counted or bounded

- [Deeply nested JSON on the Redis port halted a node](nested-json-halts-node.md)
- [Adding nodes ran the old ones out of heap](adding-nodes-exhausts-heaps.md)
- [An allreduce of large integers got FULL on a node that was a third full](allreduce-of-ids-gets-full.md)
- [One client's burst of `await` killed every node](awaited-values-exhaust-heaps.md)
- [Python clients that started together behind a load balancer ran out of descriptors](balancer-probes-exhaust-descriptors.md)
- [Buffers that are each within their bound could together kill a small node](buffers-together-kill-node.md)
- [A large object in use was never saved](busy-allreduce-never-saved.md)
- [A large allreduce in use kept the log from being freed](busy-allreduce-pins-log.md)
- [One wrapped element killed every node at each snapshot](carries-kill-nodes-at-every-save.md)
- [Checkpoints ignored a quota](checkpoints-ignore-quota.md)
- [Adding up sparse merge-alls killed nodes](combined-sparse-merge-alls-kill-nodes.md)
- [Counts weighed more once they were loaded](counts-swell-when-loaded.md)
- [Takers that died could double what a full node held](dead-takers-exhaust-full-node.md)
- [A dead waiter kept its results for good](dead-waiter-keeps-results-for-good.md)
- [Deployed jars starved the snapshots that free the log](deployed-jar-starves-snapshots.md)
- [Several floating allreduces at once killed small nodes](floating-allreduces-kill-small-nodes.md)
- [The records of freeing calls had no bound on a full node](freeing-records-exhaust-full-node.md)
- [Frozen workers exhausted direct memory](frozen-workers-exhaust-direct-memory.md)
- [A full disk flooded the node's log](full-disk-floods-the-log.md)
- [Idle Redis connections killed a node](idle-redis-connections-kill-node.md)
- [The index of shapes took memory that nothing counted](index-of-shapes-was-not-counted.md)
- [An interrupted backup filled all disks](interrupted-backup-fills-disks.md)
- [A primary held a copy of every item that one entry gave to waiters](items-copied-for-waiters.md)
- [Every group held its own copy of each jar](jars-are-held-by-every-group.md)
- [The driver kept every chunk that joblib streamed](joblib-holds-every-streamed-chunk.md)
- [A replica that stayed behind let the log grow without limit](lagging-replica-pins-log.md)
- [A refill with one large item ran a smaller node out of heap](large-item-kills-refilled-node.md)
- [Named parties passed a quota without bound](latch-parties-pass-quota.md)
- [Leads about memory that is not counted](leads-about-uncounted-memory.md)
- [Leases passed a quota without bound](leases-pass-quota.md)
- [A node that had started without a group never freed its log](left-out-group-pins-log.md)
- [A log of lists killed a returning node](lists-kill-returning-node.md)
- [Long deletes filled a low disk whose syncs hung](long-deletes-fill-stalled-low-disk.md)
- [Values of 16 MiB exhausted a full node of 256 MiB](longest-values-exhaust-small-heap.md)
- [A low disk let waits fill the heap](low-disk-lifts-heap-reserve.md)
- [Large merges from many homes killed a key's primary](many-homes-exhaust-primary.md)
- [Tasks with many small writes ran nodes out of heap](many-task-writes-kill-nodes.md)
- [Named workers' reads filled a low disk, and the nodes halted at every start](named-reads-fill-low-disk.md)
- [The records of named takes pass a namespace's quota (open)](named-takes-pass-the-quota.md)
- [A named worker with many results was never saved](named-worker-never-saved.md)
- [One large count made a pile of 58 MB ask for 436 MB](one-large-count-kills-nodes.md)
- [One reader of large values killed node after node](one-reader-kills-node-after-node.md)
- [Redis transactions that were open together killed a node](open-transactions-kill-node.md)
- [A restore that did not fit killed every node](operator1-restore-exhausts-heaps.md)
- [A pipeline of large reads was cut off after `MUSTER.ORDER KEY`](order-key-pipeline-is-cut-off.md)
- [The log's padding filled a low disk during a slow backup](padding-fills-disks-during-backup.md)
- [A paused node took entries that its heap could not hold](paused-small-node-never-restarts.md)
- [Leases of small items took a namespace to seven times its quota](receives-pass-quota.md)
- [A bulk load by `MSET` killed every node](redis-bulk-load-kills-cluster.md)
- [Redis calls that were under way were not counted](redis-calls-under-way-are-not-counted.md)
- [A pipeline of `INCR` and `GET` killed every node](redis-incr-and-get-kills-cluster.md)
- [One Redis read of a large array killed a node](redis-read-of-array-kills-node.md)
- [Redis readers of a sum of a few hundred bytes killed their node](redis-reads-of-sparse-sum-kill-node.md)
- [Many Redis writers killed a nearly full node](redis-writers-kill-small-node.md)
- [A refill filled the disk, and the node halted at every start](refill-fills-disk.md)
- [Large writes that were refused still filled a low disk](refused-large-writes-fill-disk.md)
- [Removing sums killed nodes that were under their limit](removing-sums-kills-nodes.md)
- [A repair filled the survivors' disks](repair-fills-disks.md)
- [Repair filled nodes that had no room](repair-overfills-nodes.md)
- [Links' send queues had no total bound](send-queues-have-no-total.md)
- [Nodes that shared a disk filled it and halted](shared-disk-halts-nodes.md)
- [Slow Redis readers killed a node](slow-redis-readers-kill-node.md)
- [A small sparse `merge-all` ran nodes out of heap](sparse-merge-all-out-of-memory.md)
- [One small sparse merge-all took more than the disks could save](sparse-merge-fills-disk.md)
- [One task's sparse merges exhausted every heap](sparse-merges-exhaust-heaps.md)
- [Redis readers of one sparse vector killed their nodes](sparse-reads-by-redis-kill-nodes.md)
- [A follower whose disk stalled ran out of heap](stalled-disk-out-of-memory.md)
- [A disk that stalled during a refill killed the healthy primary](stalled-refill-kills-primary-with-queue.md)
- [A stray copy of a cluster of one turned clients against the original](stray-copy-turns-client-against-sole-node.md)
- [A superseded driver deleted its successor's data](superseded-driver-deletes-successors-data.md)
- [A task that deleted a map and filled it again killed its homes](task-that-clears-a-map-kills-nodes.md)
- [A thinned map took over twice the memory that was counted](thinned-maps-outweigh-their-count.md)
- [One wait kept all of its client's later results](wait-makes-cluster-keep-results.md)
- [A deployed method that waits could pass a quota](waiting-method-passes-quota.md)
- [Waiting takes, and then their refusals, had no bound on a full node](waiting-takes-exhaust-full-node.md)
- [A merge into one very large sum ran nodes out of heap](wide-dense-sums-kill-nodes.md)
- [A wide `merge-all` that met a NaN killed every node](wide-merge-all-onto-nan-kills-cluster.md)
- [A wide table's pass exceeded its bound](wide-table-overflows-its-pass.md)
- [Calls of 1 KB finished totals that outgrew every heap](widened-totals-kill-all-nodes.md)
- [A sparse contribution that wrapped made four copies of its round](wrapping-sum-exhausts-heap.md)

## A rule for scarce room refused too much, or blocked what would free it

- [Checkpoints did not free a quota](checkpoints-leave-quota-full.md)
- [Checkpoints freed nothing of clients that held little](checkpoints-leave-small-results.md)
- [A task's call of a deployed type aborted its set on a full node](deployed-write-aborts-set-when-full.md)
- [Finished calls' arguments filled the cluster](finished-calls-arguments-fill-cluster.md)
- [A full node refused a Redis transaction that only deleted](full-node-refuses-deleting-transaction.md)
- [A moment of full shared memory left a mark that was refused until the next reboot](full-shm-spoils-mark.md)
- [`HKEYS` failed when the values were large](hkeys-fails-on-large-values.md)
- [A task with a large write hung beside a low disk](large-task-write-never-hears-full.md)
- [The largest float32 merge was refused by empty nodes of 1 GiB](largest-float32-merge-refused.md)
- [Nodes that only just take an allreduce's first round refuse later ones (D5, narrowed)](later-rounds-refused.md)
- [A forest by levels failed with `TOO_LARGE` on small heaps](levels-pass-too-large-for-small-heaps.md)
- [A low disk refused a long delete while a replica was down](long-delete-refused-while-replica-is-down.md)
- [A low disk refused a large HDEL](low-disk-refuses-large-hdel.md)
- [A replica with a low disk never caught up](low-disk-replica-never-catches-up.md)
- [Results of chosen numbers could never be freed](numbered-calls-fill-cluster-for-good.md)
- [An allreduce's old totals filled its quota](old-totals-fill-quota.md)
- [One node's full disk made every counter answer `FULL`](one-full-disk-stops-counters.md)
- [An overfull node released no lease](overfull-close-keeps-leases.md)
- [An overfull node left combined merges unanswered](overfull-combined-merges-unanswered.md)
- [An overfull node let live workers' leases lapse](overfull-node-aborts-set.md)
- [Passes did not shrink on nodes that held other data](passes-do-not-shrink-beside-other-data.md)
- [Queued calls blocked their own run](queued-calls-block-their-own-run.md)
- [A refused contribution erased finished totals](refused-contribution-erases-totals.md)
- [Two small followers refused one entry for ever](refused-entry-is-never-needed.md)
- [A run stalled when a result took its namespace over the quota](run-hangs-on-unannounced-result.md)
- [A set of tasks seemed to stay `FULL` after its namespace was emptied](set-seems-to-stay-full.md)
- [One long vector made every key of a task's call reserve 216 bytes](small-task-gets-full.md)
- [A replica's stale pieces kept out the snapshot that would free them](stale-pieces-keep-snapshot-out.md)
- [A step could not release a lease over quota](step-cannot-release-over-quota.md)
- [A task with a wrong shape was partly written](tagged-maps-skip-shape-check.md)
- [A valid task got TOO_LARGE, and its set stayed open](task-that-clears-a-map-is-too-large.md)
- [Task workers got FULL for room that other nodes' batches held for a moment](tasks-contributions-get-full.md)
- [A Redis transaction was refused although the open ones were within their total](transaction-refused-under-total.md)

## Work that grew faster than its input

- [Tasks that changed their keys' types stalled their group](keys-that-change-type-stall-their-group.md)
- [A log that was behind paid for every segment](log-behind-pays-for-every-segment.md)
- [A transaction of short commands held its group for up to a minute](long-transaction-holds-its-group.md)
- [A shard of many bzip2 or xz streams took quadratic time](many-compressed-streams-take-quadratic-time.md)
- [A task of many `merge_all` calls kept all nodes busy](many-merge-alls-block-all-nodes.md)
- [Tasks with many new keys stalled their group](new-keys-stall-their-group.md)
- [One lost compare-and-set kept every replica busy for over a minute](one-compare-and-set-stalls-group.md)
- [The step after a sync asked for deletions too often, or too late](repeated-sync-deletes-again.md)
- [A compare-and-set of sparse vectors stalled its group](sparse-compare-stalls-its-group.md)
- [Sparse merges of large integers stalled their group](sparse-merges-of-ids-stall-their-group.md)
- [Pieces that had to wait kept their group busy](waiting-pieces-keep-their-group-busy.md)
- [Reading a whole large map caused elections](whole-read-causes-elections.md)

## One kind of work starved another, or two waited for each other

- [Java workers that shared a client failed for room in its queue](blocking-run-fails-for-queue-room.md)
- [A call in line was passed by later ones for two seconds](call-in-line-is-passed.md)
- [Two batches waited for each other until one was given up](clashing-batches-wait-for-each-other.md)
- [Copies of tiny tasks kept nodes busy for minutes after their set was done](copies-of-tiny-tasks-flood-nodes.md)
- [A copy of a deployed wait was put off by a doubt, even by its own](copy-of-deployed-wait-is-put-off.md)
- [Equally slow homes passed each other, so one could get ahead](equally-slow-homes-pass-each-other.md)
- [A worker that had been frozen staged a large attempt for ever](frozen-worker-stages-for-ever.md)
- [A crowded relay began its own work again and again](handed-back-calls-repeat-the-nodes-own-work.md)
- [A home lost its turn whenever its line ran empty](home-loses-its-turn-with-its-line.md)
- [A Python client between two tries held up others' puts and releases](idle-poller-stalls-puts.md)
- [Hundreds of twins of one named worker starve one another](known-many-twins-starve-one-another.md)
- [Large writes starved merges and allreduces](large-writes-starve-merges.md)
- [Renewals of short leases filled a slow log](late-renewals-fill-a-slow-log.md)
- [Live clients' long deployed waits missed their release on slow links](long-waits-lapse-on-slow-links.md)
- [A Python client with many loops let their leases lapse](many-loops-lose-leases.md)
- [A named call that was slow to log never heard `NO_ROOM`](named-call-never-hears-no-room.md)
- [Java: a client hung if its namespace's look-up was turned back](namespace-lookup-stuck-behind-call.md)
- [The pieces of a long call kept small calls out](pieces-keep-small-calls-out.md)
- [A few Redis writers made a node close other clients, and small commands behind waits kept a long one out](redis-load-closes-bystanders.md)
- [Commands behind Redis waits held the memory that their release needed](redis-pipeline-behind-wait-deadlocks.md)
- [A live worker's renewals stood in line for longer than its lease](renewals-stand-in-line.md)
- [A worker's second connection had only the last third of its lease](spare-renewal-comes-late.md)
- [A rerun waited 14 s for an allreduce that it had no part in](rerun-waits-behind-unrelated-total.md)
- [Renewals of short leases crowded out the tasks](short-leases-crowd-out-tasks.md)
- [A slow backup stalled bulk writers](slow-backup-stalls-writers.md)
- [A restore's batch that was slow to log was never answered](slow-restore-batch-never-answered.md)
- [Tasks got `FULL` on an empty cluster](tasks-get-full-on-empty-cluster.md)
- [Two homes pulled one result from each other](two-homes-pull-from-each-other.md)
- [A task's write that could not fit starved other runs](waiting-write-starves-other-runs.md)
- [Readers of a whole map slowed its group's refills](whole-reads-slow-refills.md)

## Slow was taken for dead, or dead for slow

- [A small lag of four seconds moved a node's work](brief-small-lag-moves-work.md)
- [A node whose link was merely full was taken for one with a thin link](busy-link-is-taken-for-thin.md)
- [A Redis taker that was cut off kept its wait for 25 s](cut-off-redis-taker-keeps-its-wait.md)
- [A zone that was cut off kept its workers](cut-off-zone-keeps-its-clients.md)
- [A type with a slow constructor could not create objects](first-change-constructs-twice.md)
- [A frozen Redis taker keeps its wait (open)](frozen-redis-taker-keeps-its-wait.md)
- [A client that was given an `SSLContext` had no standby](given-context-has-no-standby.md)
- [A dead client's wait on a deployed type took for nobody](killed-client-keeps-deployed-wait.md)
- [An item went to a taker that had gone](known-dead-taker-loses-item.md)
- [A node that lost 3% of its packets kept its work](light-loss-goes-unnoticed.md)
- [Java: a client that only received lost its place in line](listening-client-loses-its-place.md)
- [A live worker's next task lapsed while its last one was written](live-worker-loses-next-task.md)
- [A mended node stayed aside for as long as it paused now and then](lone-pauses-keep-a-node-aside.md)
- [A lossy node halted when another died](lossy-node-halts-beside-a-death.md)
- [A Python call that held the GIL lost its leases and its task](long-compiled-call-fails-as-ten-deaths.md)
- [A node whose links passed only heartbeats kept its primaries and clients](lost-large-packets-stall-groups.md)
- [A zone that heard the others but could not send kept its clients](mute-zone-keeps-its-clients.md)
- [A live worker lost its next task after a wave had held its last](next-task-lapses-after-a-wave.md)
- [A paused node's staged writes held a quota until every worker got `FULL`](paused-home-holds-quota.md)
- [A link whose reader had only paused was closed as lossy](paused-reader-looks-like-loss.md)
- [Paused workers doubled the fleet](paused-workers-double-the-fleet.md)
- [A process gave way to one that had died before it started](process-gives-way-to-its-dead-predecessor.md)
- [A rare slow sync kept a node's primaries away for good](rare-slow-sync-keeps-primaries-away.md)
- [Java: a deadline under 200 ms hid a dead shortcut](record1-short-deadline-keeps-dead-shortcut.md)
- [A long pipeline hid a Redis client's close](redis-take-outlives-its-client.md)
- [A refill never ended if one item took 2 s to cross the link](refill-over-slow-link.md)
- [A restarted standby knew none of the leases that were held](restarted-standby-forgets-leases.md)
- [A Python thread got a permit that had expired while another kept the GIL](second-thread-gets-expired-permit.md)
- [A short lease could lapse while its standby was starting](short-lease-lapses-while-standby-starts.md)
- [A short lease lapsed while its client rested after a pause](short-lease-rests-after-a-pause.md)
- [A set gave up batches that a live node was still staging](slow-batch-is-given-up.md)
- [Slow launches failed a working run](slow-launches-fail-working-run.md)
- [A large attempt over a slow link was staged for ever](slow-link-stages-for-ever.md)
- [Through a slow tunnel, a large Python call was sent again until its deadline](slow-tunnel-resends-for-ever.md)
- [Live holders lost their leases while disks stalled](stalled-disks-expire-live-leases.md)
- [One node's stalled log pipe stranded its clients](stalled-log-strands-clients.md)
- [A trickle of input kept a Redis client that never read](trickle-keeps-deaf-redis-client.md)
- [An attempt counted as failed though its worker never learned of it](unheard-task-counts-as-failed.md)
- [Weak nodes took turns to stand aside](weak-nodes-take-turns.md)
- [A zone's loss stranded a ninth of the workers](zone-loss-strands-workers.md)
- [A zone with a wrong MTU kept its clients](zone-with-wrong-mtu-stops-job.md)

## Time ran or stood on the wrong clock

- [An asyncio call after a long computation was `EXPIRED`](async-pause-expires-next-call.md)
- [A live worker lost its lease during a backup's pause](backup-pause-expires-live-leases.md)
- [`muster call` added the wait limit to its timeout](call-timeout-stretched-by-wait-limit.md)
- [A step of one wall clock was added to waits' ages](clock-step-ages-waits.md)
- [A cut-off node with a fast clock made new workers' calls `EXPIRED`](cut-off-node-with-fast-clock.md)
- [A secured node that booted with an early clock stayed down](early-clock-keeps-node-down.md)
- [A failover gave leases and wait limits their time back](failover-restarts-leases-and-limits.md)
- [A token that was withdrawn while the clock was ahead came back](fast-clock-revives-withdrawn-token.md)
- [A reconnection cut a chain's wait short](reconnect-cuts-chains-wait-short.md)
- [A holder lost its lease because its resent renewals were too old](resent-renewals-expire.md)
- [A thawed worker's take was `EXPIRED` within its hour](thawed-take-is-not-made-again.md)
- [A failover gave namespaces their time to live back](ttl-restarts-with-primary.md)

## A call that was given up or sent again had two owners, or none

- [Both clients: a thread that passed a round by `arrive` takes another thread's kept release, and passes the next round alone](arrive-then-wait-passes-early.md)
- [A barrier forgot all departed parties at once](barrier-forgets-all-departed-parties.md)
- [Cancelling consumers and then closing lost items](cancel-then-close-loses-items.md)
- [Python asyncio: a task whose barrier wait times out as it is released lets another task pass the next round early](cancelled-task-frees-another-early.md)
- [A straggler's `check()` never threw](check-never-throws.md)
- [A node's clean stop left its Redis clients' takes waiting](clean-stop-leaves-redis-takes.md)
- [Closing forgot a named acquire that had found no room](close-forgets-acquire-without-room.md)
- [Java's close left the first try of a repeated named take](close-forgets-earlier-attempt.md)
- [Python's `close` forgot the item of a take that missed its deadline meanwhile](close-forgets-item-of-timed-out-take.md)
- [`close` gave up its releases after one second](close-gives-up-its-releases.md)
- [`close` was clean though an expired take or acquire had kept something](close-hides-expired-take.md)
- [A named client's given-up poll took an item after a clean close](close-leaves-named-poll.md)
- [Python's `close` left a request that its release had overtaken](close-leaves-overtaken-request.md)
- [Closing left a chain's take that followed a call on a lease](close-leaves-take-behind-lease.md)
- [`close` released a lease that had a time to live](close-releases-lease-with-ttl.md)
- [A closed Redis connection stranded a long lease](closed-redis-acquire-strands-permit.md)
- [Java: completing a future from outside lost items and permits](complete-on-timeout-loses-items.md)
- [A Redis client that had gone kept its deployed wait](dead-redis-client-keeps-deployed-wait.md)
- [A Redis client that had closed went on to take items](dead-redis-client-takes-later.md)
- [A dead rerun's late request took back a lease that the next run had released](dead-reruns-late-reacquire-keeps-permits.md)
- [A delete left a Redis taker waiting](delete-leaves-redis-taker-waiting.md)
- [`delete` left takers and acquirers waiting](delete-leaves-taker-waiting.md)
- [A client's `delete` orphaned its own given-up wait](delete-overtakes-given-up-wait.md)
- [`close` dropped what a given-up deployed wait had taken](doors1-close-hides-deployed-item.md)
- [A wait on a deployed type was answered from old state](doors1-deployed-wait-answers-from-old-state.md)
- [A thawed node withdrew a named take that had moved on](doors1-thawed-node-withdraws-named-redis-take.md)
- [A Redis take outlived its TLS session](doors1-tls-close-keeps-redis-take.md)
- [An idle Python client kept its given-up take, and swallowed an item](dropped-client-swallows-item.md)
- [After `ELSEWHERE`, closing reported a lease that the client had never held](elsewhere-makes-close-throw.md)
- [A repeated wait got `WAIT_LIMIT` long before its limit](ended-wait-gives-early-limit.md)
- [A clean close left a lease held](expired-release-is-dropped.md)
- [A Python block that raised during a break stranded its long lease](failed-block-strands-long-lease.md)
- [A take that was given up could deliver its item twice](given-up-take-delivers-item-twice.md)
- [A given-up wait that had changed nothing answered a later one](given-up-wait-answers-from-the-past.md)
- [Java said that a repeat of a call that had happened did not](java-repeat-said-not-to-happen.md)
- [`close` was clean though a named lease was held](known-close-hides-named-lease.md)
- [A wait that had lapsed started its limit again](lapsed-wait-restarts-its-limit.md)
- [A late copy of a withdrawn acquire ran after a rerun had withdrawn too](late-copy-outlives-two-withdrawals.md)
- [A named client's repeated generic call kept its old wait limit](named-generic-call-keeps-old-limit.md)
- [A named take's error lacked its item](named-take-error-lacks-its-item.md)
- [A numbered renew ran again](numbered-renew-runs-again.md)
- [An old refusal answered a new wait](old-refusal-answers-a-new-wait.md)
- [A poll got `DELETED`](poll-gets-deleted.md)
- [Both clients: threads that share a client and poll a barrier with short deadlines never pass it](polling-parties-never-pass.md)
- [Threads or tasks that shared a Python client passed a barrier early](python-shared-client-passes-barrier-early.md)
- [A permit stayed held after a clean close](reacquire-limit-hides-held-lease.md)
- [A live Redis client's take lost its item](redis-take-lost-when-node-dies.md)
- [A call that did not happen ended its lease](renew-that-did-not-happen-ends-lease.md)
- [A repeated arrival was said not to have happened although its first try counted](repeated-arrival-said-not-to-happen.md)
- [A chain that was repeated with a wait limit ignored it](repeated-chain-ignores-limit.md)
- [A repeated deployed wait threw its own release away](repeated-deployed-watch-misses-release.md)
- [The repeat of a take that had its item was told WITHDRAWN](repeated-take-is-told-withdrawn.md)
- [A resumed Python wait ignored its limit, or ended at the old one](resumed-wait-ignores-limit.md)
- [A resumed wait kept its first request's limit](resumed-wait-keeps-old-limit.md)
- [A resumed wait lapsed at its old limit](resumed-wait-lapses-at-old-limit.md)
- [Threads that shared a client passed a barrier early](shared-client-passes-barrier-early.md)
- [A step waits for a group that it does not use](step-waits-for-unrelated-group.md)
- [An orderly stop destroyed Redis replies that had been written](stop-resets-redis-takers-items.md)
- [A node that went on after a pause took items for workers that had died long before](thawed-home-revives-dead-take.md)
- [A generic call left a deployed wait behind](timed-out-deployed-wait-stays.md)
- [A starting node made a Redis take after withdrawing it](turned-back-redis-take-is-not-withdrawn.md)

## A named worker's rerun took another path than its first run

- [An asynchronous barrier wait changed its place in a rerun](async-arrival-changes-place.md)
- [A chain in a checkpoint gave a rerun a lease that it did not hold](carried-chain-replays-lease.md)
- [A checkpoint with no room passes an item that a twin has confirmed](checkpoint-passes-a-twins-item.md)
- [A checkpoint passed a refused call that a later change had overtaken](checkpoint-passes-overtaken-call.md)
- [Concurrent receives made a faithful rerun diverge](concurrent-receives-make-rerun-diverge.md)
- [A fork or a pickled copy counted a key's attempts by itself](copies-count-attempts-apart.md)
- [A copy whose confirm arrives late has its original count an item twice](copy-whose-confirm-is-late-counts-an-item-twice.md)
- [Of two equal chains in a checkpoint, one made its change twice](equal-carried-chains-run-twice.md)
- [A faithful job is refused in a rerun once one of its tries is killed](faithful-job-is-refused-after-a-killed-try.md)
- [A fork whose try has lost refuses all later jobs](forked-pool-process-stays-superseded.md)
- [A rerun reads from before its own step, if that waits through the generic `call`](generic-step-wait-reads-the-past.md)
- [A given-up step made a rerun lose its reads](given-up-step-moves-reads.md)
- [A released item that is too large for its record shifts a rerun's rounds](item-too-large-to-record-shifts-a-rerun.md)
- [A Java rerun could not renew its item](java-rerun-cannot-renew-its-item.md)
- [A job that was tried twice got its whole worker `SUPERSEDED`](job-run-twice-supersedes-its-worker.md)
- [A rerun waited for ever for its own later lease](known-rerun-waits-for-own-lease.md)
- [A late twin whose step fell outside a loop replaced a later checkpoint](late-twin-puts-checkpoint-back.md)
- [A lease that was in use was lent to another worker's rerun](loan-of-a-lease-in-use.md)
- [A step's `LEASE_LOST` made a Python rerun repeat a call](lost-step-confirm-doubles-call.md)
- [After a chain's `NO_ROOM`, the checkpoint that would make room was refused](no-checkpoint-after-full-chain.md)
- [A checkpoint after `NO_ROOM` made a call run twice](no-room-checkpoint-doubles-call.md)
- [A slow run's checkpoint replaced a later one](older-checkpoint-replaces-later-one.md)
- [A step that waited in the background moved every read](open-step-moves-all-reads.md)
- [The order of two keyed confirms made a Python rerun diverge](order-of-keyed-confirms-diverges.md)
- [A step whose tries overlapped was forgotten, and the rerun lost a read](overlapping-tries-lose-reads.md)
- [A parent's keyed release was hidden from a pool that it had forked earlier](parents-release-is-hidden-from-its-pool.md)
- [A Python worker's checkpoint after `NO_ROOM` made a call run twice](python-no-room-checkpoint-doubles-call.md)
- [A named Python confirm that was refused released its item](refused-confirm-gives-item-away.md)
- [After a refused step, a rerun that skips a read is answered from before its own step](refused-step-lets-old-read-through.md)
- [Notes of released items outlived a resume](release-notes-outlive-resume.md)
- [Two child processes of one rerun were inside a lock together](rerun-children-share-a-lock.md)
- [A rerun was given a lease that its earlier run had released](rerun-given-a-released-lease.md)
- [A rerun was told that an acquire which had succeeded did not happen](rerun-loses-try-acquire.md)
- [A rerun got another item for a step whose item had been released](rerun-of-released-step-gets-other-item.md)
- [A rerun read from before its own step](rerun-reads-from-before-its-step.md)
- [A rerun read from before a step that an earlier run had to repeat](rerun-reads-from-before-retried-step.md)
- [A rerun's `release` succeeded where the first run's had failed](rerun-release-answers-otherwise.md)
- [A named worker's read of a deployed object was not recorded](rerun-rereads-deployed-object.md)
- [A rerun took back the permits that it had handed on](rerun-retakes-handed-over-permits.md)
- [After a broken chain, a rerun made a change twice or read its own later change](rerun-runs-broken-chain-twice.md)
- [A rerun that released a confirmed item counts it again in its next round](rerun-that-skips-a-confirmed-item-counts-it-twice.md)
- [Reruns wait for each other's later leases in two semaphores](reruns-deadlock-on-later-leases.md)
- [A second resume forgot the run's steps, and the rerun lost a read](resume-forgets-step-loses-reads.md)
- [A resume over a quota made a late twin and all reruns diverge](resume-over-quota-makes-reruns-diverge.md)
- [A job's retry passed an item that an earlier try had gone on without](retry-passes-a-recorded-release.md)
- [A job's retry releases an item that its dead first try confirmed, and the item counts twice](retry-releases-a-confirmed-item.md)
- [A rerun that skips a finished step and its read is answered from before its next step](skipped-step-hides-later-step.md)
- [A step at a worker's start lost the reads after its checkpoint](startup-step-loses-reads.md)
- [A step beside a numbered receive made every rerun diverge](step-beside-a-held-item-diverges.md)
- [A step beside a loop over tasks made a faithful rerun diverge](step-beside-a-loop-diverges.md)
- [A step made a rerun lose the results of unrelated reads](step-thread-unsettles-reads.md)
- [A job's third try got another item than its recorded try](third-try-skips-released-item.md)
- [A run that went on after `LEASE_LOST` counted its twin's item twice](twin-that-lost-an-item-counts-one-twice.md)
- [Overlapping runs that both released an item counted a later one twice](twins-that-release-count-an-item-twice.md)
- [Two reruns waited for ever for each other's later leases](two-reruns-wait-for-each-others-leases.md)

## Signals, threads, forks and shared state in a user's process

- [A signal garbled an asyncio client's large merge](async-signal-garbles-merge.md)
- [A signal made an asyncio client return an array that was never stored](async-signal-garbles-read.md)
- [Calls changed each other's arrays](calls-spoil-each-others-arrays.md)
- [A call's programs outlived its run](cancel-leaves-calls-programs-running.md)
- [An asyncio call that was cancelled and made again at once ran twice](cancel-then-repeat-runs-twice.md)
- [A named Python client that dropped a `receive` refused every change for good](dropped-receive-wedges-named-client.md)
- [Under eventlet, one timeout stopped all later put-backs](eventlet-stops-putting-items-back.md)
- [A forked child's threads could each get a driver of their own](fork-threads-get-two-clients.md)
- [A socket was closed inside eventlet's `select`](eventlet-second-read.md)
- [Under gevent, a forked child read its parent's connection](gevent-child-reads-parents-socket.md)
- [A green thread's timeout killed the client and lost its items](gevent-timeout-kills-client.md)
- [`import muster` did not start the reaper of standbys](import-does-not-start-reaper.md)
- [An interrupt made a Java client's other loop throw](interrupt-breaks-other-task-loops.md)
- [An interrupted Java task counted half done](interrupted-java-task-counts-partly.md)
- [Writes to a memmap vanished](joblib-drops-memmap-writes.md)
- [joblib hung on a late bad item, or when the run fed it](joblib-hangs-on-late-bad-item.md)
- [A killed driver's workers served later nights with old code](killed-drivers-workers-serve-old-code.md)
- [Large values failed once the main thread had ended](large-values-fail-after-main-thread-ends.md)
- [One missing value failed whole trees on workers](missing-values-crash-whole-trees.md)
- [One thread's `import numpy` broke the other threads' calls](numpy-import-kills-client.md)
- [Unpickled copies of a client closed each other](pickled-copies-close-each-other.md)
- [The reaper of standbys ended for want of a descriptor](reaper-ends-for-want-of-a-descriptor.md)
- [`import muster` made `gevent.wait()` hang in a container's first process](reaper-hangs-gevent-wait.md)
- [The reaper of standbys called a program's mock of `time.sleep`](reaper-spins-on-mocked-sleep.md)
- [An interrupt gave up again a step that had long been repeated](repeated-step-still-counts-as-given-up.md)
- [A signal behind a settled request made its repeat a new call](signal-behind-block-takes-second-item.md)
- [A signal just after a chain's refusal made its repeat count twice](signal-behind-refusal-repeats-chain.md)
- [A signal as a loop over tasks began or ended left the loop open for good](signal-beside-task-loop-derails-named-worker.md)
- [On Python 3.14 a signal left the driver's lock held, and all threads hung](signal-deadlocks-threads.md)
- [Ctrl-C dropped a served item and a lease, and `close` was clean](signal-drops-item-silently.md)
- [Two interrupts locked a lone party out of its barrier](signal-locks-lone-party-out.md)
- [A signal handler's `RuntimeError` doubled a call or lost an item](signal-runtime-error-doubles-call.md)
- [A first lease could hang under gevent](standby-hangs-under-gevent.md)
- [A Python process that adopts orphans waited for its standby for ever](standby-is-child-of-container-main.md)
- [A call wrote into another run's namespace](thread-worker-writes-into-other-run.md)
- [Two signals together garbled a blocking client's large merge](two-signals-garble-merge.md)

## Steps that belonged together were parted or reordered

- [A backup could hide a committed batch from recovery](backup-pause-drops-set-timer.md)
- [A min or max of zeros into a short vector of longs was dropped](combined-min-of-zeros-is-lost.md)
- [Deleting a deployed object aborted the tasks that called it](delete-of-deployed-object-aborts-tasks.md)
- [A task's delete overtook its own call of a deployed type](delete-overtakes-deployed-write.md)
- [A Redis pipeline went on behind commands that never ran](doors1-lead-long-outage.md)
- [A waiter was given a value from the middle of a Redis transaction](doors1-waiter-sees-half-a-transaction.md)
- [Equal repeats of contributions aborted a set](equal-contributions-abort-set.md)
- [A task's failed compare-and-set hid a wrong shape, or aborted a valid task](failed-cas-hides-wrong-shape.md)
- [Lack of room aborted a set for good](full-node-aborts-set.md)
- [A large reduce of the wrong shape failed its round only after ten seconds](held-reduce-hides-wrong-shape.md)
- [A node refused a contribution and died before it told the others](known-dying-node-keeps-allreduce-refusal.md)
- [A write that comes after its body has returned is missing from a done set](known-late-write-after-done.md)
- [A worker's next task missed its own earlier writes](next-task-misses-own-writes.md)
- [A Redis pipeline kept healthy groups' keys locked while another group was stuck](pipeline-locks-healthy-groups.md)
- [A Redis pipeline made replicas differ after a restart](pipeline-splits-replicas-after-restart.md)
- [A Redis take removed an item that was too large for its reply](refused-redis-take-removes-item.md)
- [A resent part doubled or lost a task's writes](resent-part-counts-wrongly.md)
- [One client name and number ran for objects in different groups](same-number-runs-in-other-group.md)
- [A deployed read overtook earlier writes in a side-by-side block](side-by-side-read-misses-own-deployed-write.md)
- [Sums of `merge-all` calls with different keys killed small nodes](sums-of-different-keys-kill-nodes.md)
- [Many departed named workers ran a half-full node out of heap](sweep-of-floors-exhausts-heaps.md)
- [Sound tasks were aborted for travelling together](tasks-of-one-batch-abort-each-other.md)
- [Two deploys at once both reported version 2](two-deploys-one-version.md)
- [Two drains at once both passed the check of memory](two-drains-overfill.md)
- [A valid task was aborted for a clash of shapes](valid-task-aborts-on-shape.md)

## Something was remembered after it had changed

- [An `AsyncClient` stopped renewing once the node that it was given had died](async-holder-loses-lease-after-node-dies.md)
- [Behind a load balancer, a client stayed on a node that was cut off or frozen](balancer-client-stays-on-cut-off-node.md)
- [A running client did not notice that a method had become `@Blocking`](client-misses-redeployed-blocking.md)
- [A forked or pickled client forgot the disks that it had seen](copies-forget-later-disks.md)
- [`muster call` gave up on a deployed type's wait after 5 s](deployed-wait-times-out.md)
- [joblib's calls went to another thread's run](joblib-calls-go-to-other-run.md)
- [joblib refused the only open run](joblib-refuses-only-open-run.md)
- [joblib's calls got a stale array](joblib-sends-stale-array.md)
- [An idle client was stranded when all the nodes that it knew were drained](known-sleeping-client-is-stranded.md)
- [Two clusters behind one load balancer](known-two-clusters-behind-balancer.md)
- [Two clusters in one list of addresses, of which one was silent at first](known-two-clusters-one-silent.md)
- [A late part of a forest began its run again](late-forest-part-revives-namespace.md)
- [An ended run's worker answered the next run](late-worker-answers-next-run.md)
- [A late write did not abort its set once the given node had died](late-write-not-aborted-after-node-dies.md)
- [After `local add`, a filled node had too small a heap to start](local-add-shrinks-heaps.md)
- [A long call was let in on an offer of room that was out of date](long-call-meets-old-offer.md)
- [A pool's process kept a withdrawn token](pool-keeps-withdrawn-token.md)
- [With `storage=`, a restarted driver redid everything](restart-with-storage-redoes-everything.md)
- [A restarted driver sent its workers to the old storage](restarted-driver-uses-old-storage.md)
- [A run failed after the cluster's authority had been replaced](run-fails-after-authority-is-replaced.md)
- [A run failed when its driver's token was replaced](run-fails-after-token-is-replaced.md)
- [A run got no new worker once the node that it was given had died](run-gets-no-worker-after-node-dies.md)
- [The standby kept a token that had been replaced](standby-keeps-replaced-token.md)
- [A withdrawn token's Redis waits were handed new data](withdrawn-token-keeps-redis-wait.md)

## A worker's code was not the driver's

- [Under IPython's `%autoreload 2`, workers kept the old code](autoreload-leaves-workers-old-code.md)
- [A call that loaded another version of a module by its path was made in full](call-that-loads-by-path-still-writes.md)
- [Without a UTF-8 locale, `muster call` ran different names together](call-without-locale-merges-names.md)
- [After an edit with no reload, each call started a worker only to fail](each-failing-call-starts-a-worker.md)
- [A module that was saved during the call that imported it was never checked again](edit-during-call-blinds-worker.md)
- [An edited module failed calls that never used it](edited-module-fails-unrelated-calls.md)
- [Three leads about modules, which were left as they are](leads-about-modules.md)
- [Workers ran newer code than the driver, after an edit before the run opened](module-edited-before-run.md)
- [A module that was written and then loaded by its path was refused](module-loaded-by-path-is-refused.md)
- [An edit went unnoticed in a module that put an object in its own place](module-that-replaces-itself-has-no-version.md)
- [A module that was run again, or loaded lazily, kept the version that it had when found](module-versions-missed-the-load.md)
- [A reloaded module stayed outdated if the edit removed an alias](reloaded-module-stays-outdated.md)
- [A restarted driver's call got the result of a call in another folder](restart-ignores-current-folder.md)
- [A restarted driver reused results after a module that only workers have had changed](restart-misses-workers-own-modules.md)
- [A restarted driver got the old code's results](restart-reuses-old-codes-results.md)
- [A result overwrote its class in the driver](result-rewinds-drivers-class.md)
- [`Run` executed a program's lazy modules](run-loads-lazy-modules.md)
- [A worker kept an attribute that the driver had removed from a class](worker-keeps-removed-class-attribute.md)
- [Local workers imported from the current folder](workers-import-from-current-folder.md)
- [A wrapped function got a twin of its class](wrapped-function-gets-twin-classes.md)

## A deployed object's state did not come back as it was

- [A deployed call stored a state that did not come back](acknowledged-call-locks-deployed-object.md)
- [A map that 0.5.0 made a record was still blanked, even by the changelog's remedy](changelogs-remedy-blanks-records.md)
- [A deployed type's comparator saw the constructor's empty fields](comparator-sees-stale-fields.md)
- [A list that 0.5.0 made a set still lost its repeats](deploy-of-0.5.0-still-folds-repeats.md)
- [A deploy undid a write that equalled the field's initial value](deploy-undoes-confirmed-write.md)
- [A deployed set that was declared as a `Collection` became a list](deployed-set-becomes-list.md)
- [A deployed type's sorted fields lost their order](deployed-sorted-field-loses-order.md)
- [A dropped field that was added again had its old value](dropped-field-comes-back.md)
- [An Integer in an Object came back as a Long](integer-in-object-field-changes.md)
- [Three last finds in deployed types](last-finds-in-deployed-types.md)
- [A map showed a component that its record had dropped](map-shows-dropped-component.md)
- [A new `compareTo` dropped items of a sorted set](new-compareto-folds-sorted-set.md)
- [The trial of a deployed state refused what the user's own code does](normalizing-record-locks-object.md)
- [A deployed method's sorted argument or result lost its order](proxy-loses-sorted-order.md)
- [A record that scales a fraction or a container changed at every call](record-compounds-inside-containers.md)
- [A deploy that turned maps into records blanked their values](redeploy-as-record-blanks-field.md)
- [A deploy folded a set of records](redeploy-folds-set-of-records.md)
- [After a deploy removed `@Blocking`, a new call was answered from old state](redeploy-gives-stale-answer.md)
- [A record that scales a fraction passed for rounding](scaling-record-passes-for-rounding.md)
- [A field or result made by `Set.of` or `Set.copyOf` fenced its type](set-of-fences-type.md)
- [A sorted set lost items that only its order told apart](sorted-set-drops-items-that-are-equal.md)
- [A tie in a sorted set locked its object](tie-in-sorted-set-locks-object.md)
- [A tie turned a sorted field into an unsorted set](tie-makes-sorted-field-unsorted.md)
- [A deployed type's read-only default held the field's present value](transient-view-overwrites-default.md)
- [A deployed type's transient view showed the constructor's empty field](transient-view-stays-empty.md)
- [A transient view of a stored TreeSet lost writes](tree-set-view-loses-writes.md)
- [Undoing a deploy revived a dropped component](undone-deploy-revives-dropped-component.md)
- [A view of a field with a comparator could not be kept in a second field](view-of-sorted-field-is-refused.md)
- [A wrapped collection lost its kind](wrapped-collection-loses-its-kind.md)

## An old, copied or damaged disk was misjudged

- [Two gaps in the advice after two lost disks](advice-after-two-lost-disks.md)
- [Clients missed that all of eight nodes had gone back](all-nodes-go-back-unnoticed.md)
- [The audit could erase the only right replica, and `status` stayed healthy](audit-erases-only-right-copy.md)
- [One unreadable sector of the log stopped every start, and salvage too](bad-sector-blocks-start-and-salvage.md)
- [After a restart of all nodes, one emptied founder silenced the cluster](blank-founder-never-rejoins.md)
- [A bystander could not tell a stray copy from a successor](bystander-records-a-stray-copy.md)
- [A bystander's refusal can still make one old disk two, just after its recovery](bystander-refuses-a-folder-just-let-in.md)
- [A worker that used chains forgot the later disks, and got its numbers again](chain-forgets-later-disks.md)
- [A checkpoint covered lost steps that the worker's forks had made](checkpoint-passes-forks-lost-steps.md)
- [A named worker saved a checkpoint past a call that was lost](checkpoint-passes-lost-call.md)
- [An upgraded node with a damaged header stopped, instead of being refilled](damaged-header-stops-upgraded-node.md)
- [A damaged snapshot was deleted](damaged-snapshot-is-deleted.md)
- [A refused folder went on counting, on a dead partner's word](dead-partner-vouches-for-refused-folder.md)
- [A replica kept a witness's answer from before a split, and was never filled](empty-witness-answer-kept-for-ever.md)
- [File copies that were put back in place passed for the originals](files-copied-back-in-place.md)
- [A node took a forgotten partner for a bystander, and was never refilled](forgotten-partner-taken-for-a-bystander.md)
- [A client missed that two nodes had gone back, if one had since died](gone-back-unnoticed-with-one-down.md)
- [After all three nodes have stopped, the first two that return do not serve](known-stopped-in-turn-stays-stuck.md)
- [In a cluster of two, a founder that was prepared again never came back](late-founder-of-two-never-joins.md)
- [A bystander's late refusal turned one old disk into two](late-refusal-makes-two-harmed-disks.md)
- [A start on a copy of hard links wrote over the current folder's log](linked-copy-destroys-current-folder.md)
- [A founder on a copy from when it was alone ignored `--join`](lone-founder-ignores-join.md)
- [A second voter that lost its disk during its promotion was never refilled](lost-second-voter-never-refilled.md)
- [One damaged log silenced a restarted cluster, if another node had missed a split](missed-split-and-damage-silence-cluster.md)
- [A node that was moved while a cluster of two grew could not be vouched for](moved-voter-beside-a-learner-gets-no-advice.md)
- [A new namespace was closed from birth](new-run-inherits-lost-namespace.md)
- [A new run was given a lost run's generation](new-run-reads-old-runs-data.md)
- [A twice-started newcomer left a growing cluster in need of a salvage](newcomer-records-a-stray-newcomer.md)
- [Nodes closed a reopened namespace again](node-closes-reopened-namespace.md)
- [Salvage gave its all-clear although the end of a log had rotted](operator1-salvage-all-clear-for-damaged-tail.md)
- [A second damage deleted the files that the first had set aside](operator1-second-damage-deletes-salvage-files.md)
- [Two power cuts made a node run without a sound group](power-cuts-leave-a-group-out.md)
- [An upgrade and salvage missed the copy of the last frame](readers-missed-the-copy-of-the-last-frame.md)
- [After a folder was started twice, a rebooted partner never caught up](rebooted-partner-never-catches-up.md)
- [A Redis client that reconnected missed that its group had gone back](reconnected-redis-client-misses-going-back.md)
- [Salvage called a damaged folder an old copy, and missed the old copy that it could have exposed](salvage-calls-damaged-folder-old.md)
- [`salvage` cleared replicas that differed if one log was shorter, and nothing named the keys](salvage-clears-differing-copies-of-unequal-length.md)
- [`salvage` of 0.2.0's folders lost data, and gave its all-clear](salvage-of-old-folders-loses-items.md)
- [`salvage` preferred the folder of an abandoned upgrade](salvage-prefers-abandoned-upgrade.md)
- [Salvage took a child at its birth for the folder's copy of that child](salvage-takes-newborn-for-its-child.md)
- [A salvage took a deploy that had never been committed](salvage-takes-uncommitted-deploy.md)
- [A second restart beside a dead node lost the node's ticket](second-restart-loses-ticket.md)
- [A client that slept through 256 primaries missed a loss](sleeper-misses-going-back.md)
- [A spoiled block could take an acknowledged frame with it](spoiled-block-loses-acknowledged-frame.md)
- [One start hid a rotted last write from salvage](start-hides-rotted-write-from-salvage.md)
- [`status` advised trusting folders that were left behind](status-advises-trusting-left-behind-folders.md)
- [`status` exited with 0 while the node with an outvoted copy was down](status-forgets-outvoted-copy-of-down-node.md)
- [`status` did not name a group of which no copy was left](status-omits-group-without-a-copy.md)
- [The URL of `storage=` lost its host and chain](storage-url-loses-its-host.md)
- [A refused folder counted again, by an old ticket](ticket-excuses-refused-folder.md)
- [Most of a group reboots on snapshots of whole disks](two-disk-snapshots-after-reboot.md)
- [Two folders that were left behind served old data](two-old-folders-after-moves.md)
- [One unreadable sector of a snapshot stopped every start](unreadable-snapshot-stops-node.md)
- [A waiter never noticed that its group had gone back](waiter-never-notices-going-back.md)
- [A wrong folder kept out a current one](wrong-folder-condemns-current-one.md)

## A plan was made from a part of the truth

- [A cut-off minority that held the directory gave up healthy nodes](cut-off-minority-gives-up-majority.md)
- [`--drain-on-stop` did not end beside a dead node or a full disk](dead-node-blocks-drain-on-stop.md)
- [A drain counted on the memory of a node that had just died](drain-counts-on-dead-node.md)
- [`muster drain` onto a full disk was neither refused nor finished](drain-onto-full-disk-is-not-refused.md)
- [A drain overfilled the node that was left in its zone](drain-overfills-small-zone.md)
- [`drain` was refused because a group was between two primaries](drain-refused-during-an-election.md)
- [A move put two of a group's voters in one zone](move-puts-two-replicas-in-one-zone.md)
- [A move stuck in a swap that the next plan did not want](move-stuck-in-an-unwanted-swap.md)
- [Moves waited for room that was there](moves-wait-for-room-that-is-there.md)
- [`safe-to-stop` missed a broken link between two followers](safe-to-stop-misses-cut-followers.md)

## An earlier release's data was read with another meaning

- [A node that died in its commit never named its keys in doubt](crash-in-commit-hides-keys-in-doubt.md)
- [Going back to 0.5.0 committed the new release's trial](going-back-to-0.5.0-commits-upgrade.md)
- [A trial that 0.5.0 had half deleted was resumed](half-cleared-trial-is-resumed.md)
- [A note of 0.5.0's failed starts could be taken for a ceiling](old-start-note-is-misread.md)
- [A new method that was refused runs after the raise](refused-new-method-runs-after-raise.md)
- [The manual's way out of a refused upgrade could fail](refused-upgrade-stays-refused.md)
- [`salvage` gave its all-clear to replicas that differed](salvage-clears-replicas-that-differ.md)
- [A second upgrade wrote over the first one's verdict](second-upgrade-reuses-old-verdict.md)
- [A step of 0.3.0 that was replayed without room passed for new in the next run](unclaimed-old-step-loses-reads.md)
- [After an upgrade from 0.3.0, tasks that contribute to an allreduce were aborted or hung](upgrade-aborts-tasks-that-contribute.md)
- [An upgrade lost the tasks' writes that 0.3.0 had made since a restart](upgrade-after-old-restart-loses-tasks.md)
- [An upgrade ran deployed calls again, after a pipeline and a deploy under load](upgrade-after-redeploy-reruns-calls.md)
- [An upgrade lost tasks' writes if a group of 0.3.0 had split under Redis pipelines](upgrade-after-split-loses-tasks.md)
- [A new trial deleted the files of a commit that 0.5.0 had not finished](upgrade-deletes-earlier-commits-files.md)
- [An upgrade made digests differ, and sound replicas were erased](upgrade-discards-sound-replicas.md)
- [The fix for deployed sets dropped a list's repeats at an upgrade](upgrade-drops-duplicates.md)
- [The fix for sorted fields dropped a deployed object's items at an upgrade](upgrade-drops-sorted-ties.md)
- [An upgrade from 0.1.0 expired every named worker, and listed none](upgrade-expires-checkpoints-of-0.1.0.md)
- [An upgrade filled the disk, and halted the node](upgrade-fills-disk.md)
- [After an upgrade, a rerun lost the reads that followed a step](upgrade-forgets-reads-after-step.md)
- [After an upgrade in steps, replicas differed, and the audit dropped tasks' writes](upgrade-inherits-differing-replicas.md)
- [An upgrade still lost pipelined writes if many large ones ran at once](upgrade-loses-concurrent-pipelines.md)
- [Upgrading or salvaging a healthy 0.3.0 cluster lost confirmed Redis pipeline writes](upgrade-loses-pipelined-writes.md)
- [Upgrading a 0.2.0 cluster that ran tasks lost confirmed data](upgrade-loses-queue-item.md)
- [After an upgrade, a half-done worker lost the reads that followed a broken chain](upgrade-loses-reads-after-broken-chain.md)
- [Could an upgrade misjudge a hold of 0.3.0?](upgrade-margins-for-holds.md)
- [An upgrade overfills a node that holds small queues](upgrade-overfills-with-queues.md)
- [After an upgrade from 0.2.0, replicas held different records for a finished set](upgrade-records-forget-as-failed.md)
- [An upgrade put Redis pipelines after calls that they had come before, and lost tasks' writes](upgrade-reorders-pipelines.md)
- [An upgrade replayed a refused hold as a lock, and skipped every later call to its slot](upgrade-replays-refused-hold-as-lock.md)
- [Confirmed deployed calls stayed queued after an upgrade, under salvage's all-clear](upgrade-reruns-calls-under-all-clear.md)
- [An upgrade ran calls that the old release had refused](upgrade-runs-refused-call.md)
- [The changelog lacked some upgrade steps](upgrade-steps-were-missing.md)
- [After an upgrade, a step that 0.3.0 had run could not be replayed without room](upgraded-step-needs-room.md)

## State did not survive a backup and its restore

- [A backup did not fit a cluster like the one that it came from](allreduce-backup-does-not-restore.md)
- [`backup` could give up while nodes were joining](backup-gives-up-during-join.md)
- [The backup of a cluster that was a quarter full was refused](backup-of-total-cannot-be-restored.md)
- [After a restore or an upgrade, a worker at `NO_ROOM` could not save its checkpoint](checkpoint-refused-after-restore.md)
- [Carries of zero made a backup that could not be restored](combined-contributions-spoil-backup.md)
- [A large total made a backup that an identical cluster refused](large-total-spoils-backup.md)
- [A restart after a restore dropped restored objects](restart-after-restore-loses-objects.md)
- [A restore reopened a namespace that had gone back in time](restore-forgets-gone-back.md)
- [After a restore into fewer groups, a run that had been refused made changes twice](restore-forgets-passed-checkpoint.md)
- [A restore into a cluster that split sent every batch to every part](restore-into-splitting-cluster-is-slow.md)
- [A restored vector read back with zeros](restore-reads-back-zeros.md)
- [After a restore, a waiting party contributed twice](restore-repeats-waiting-contribution.md)
- [A backup in which two groups had recorded one call number could not be restored into fewer groups](restore-skips-twin-with-its-result.md)
- [Leases lost the time that a restore took](restore-uses-up-leases.md)
- [A restored barrier of many named parties lost the objects after it](restored-barriers-lose-objects.md)
- [A restore into fewer groups that was interrupted at its end could never be finished](second-restore-misses-shared-result.md)
- [After a restore into fewer groups, a worker of 0.4.0 made its change twice](smaller-restore-repeats-old-workers-change.md)
- [Recorded sums made a twin refuse a backup](wide-results-spoil-restore.md)

## A value changed in being read, converted or printed

- [A byte-order mark gave misleading messages](byte-order-mark-misleads.md)
- [`callAsync` silently dropped a function's work on its result](call-async-drops-work-on-result.md)
- [A call that failed for its module's version had first been made](call-with-wrong-module-still-writes.md)
- [A decimal comma shifted a CSV row without a word](comma-shifts-csv-row.md)
- [The labels 1_11 and 11_1 became one class](csv-labels-with-underscores-merge.md)
- [A missing label became a class](csv-missing-label-becomes-a-class.md)
- [An open quote dropped the rows after it](csv-open-quote-drops-rows.md)
- [A compressed shard that was cut short trained on its first rows](cut-compressed-shard-trains-on-part.md)
- [An argument that began with -h or -V made no call, and exited with 0](dash-argument-skips-call.md)
- [Parquet's decimal labels became text](decimal-labels-become-text.md)
- [`HINCRBYFLOAT` turned a merged double into text](doors1-float-increment-turns-sum-into-text.md)
- [An empty sparse vector of doubles was printed as one of longs](empty-sparse-vector-loses-its-type.md)
- [An equal repeat through the Redis port was another call](equal-repeat-through-redis-is-refused.md)
- [A group cut the total of 8-bit integers to 8 bits](group-takes-narrow-sum.md)
- [Hive's partition columns were dropped silently](hive-partitions-are-dropped.md)
- [Java's forest refused an address of two lines](java-forest-refuses-valid-csv.md)
- [Java's forest took `oak.` and `oak` for two classes](java-forest-splits-punctuated-labels.md)
- [Stray quotes in an ignored column dropped rows from Java's forest](java-quotes-in-ignored-column-drop-rows.md)
- [Java took two jobs that differed in a lone surrogate for one](jobs-that-differ-in-a-lone-surrogate.md)
- [JSON output showed bytes, NaN and sparse vectors as other values](json-loses-kinds.md)
- [`map keys null 10` left out every key up to "null"](keys-null-skips-keys.md)
- [Some labels were predicted as other values](labels-come-back-as-other-values.md)
- [Java could not parse the token of a namespace with a line break in its name](line-break-in-namespace.md)
- [A time to live in one of NumPy's narrow types came out too short](narrow-ttl-wraps.md)
- [`muster call` printed one value as another](one-element-vector-prints-as-number.md)
- [Parquet's checksums were not verified](parquet-checksums-not-verified.md)
- [What was left of pandas's index failed a fit, or became a feature](parquet-without-its-index-crashes.md)
- [`muster tasks` ran keys that were not UTF-8 together](printed-keys-run-together.md)
- [`muster call` printed a list of numbers as a vector](printed-list-reads-back-as-vector.md)
- [Reading a memmap of padded records counted as a write](reading-memmap-of-records-fails.md)
- [`MUSTER.CALL` returned -0.0 as 0](redis-call-drops-sign-of-zero.md)
- [Shards' URLs lost their host and chain](shard-urls-lose-their-host.md)
- [Files under `storage=` were neither synced nor checked](storage-files-are-not-checked.md)
- [A Redis take with an empty name halted its node](take-with-empty-name-kills-node.md)
- [A shard in a tar archive was refused with a message full of NULs](tar-archive-is-refused-obscurely.md)
- [Words such as 12e4567 were stored as infinity](text-stored-as-infinity.md)
- [Equal times in two units became two classes](time-labels-split-classes.md)
- [A space after a setting made a fourth zone](trailing-space-in-settings.md)
- [Two jobs could pass for one](two-jobs-pass-for-one.md)
- [A named call that `close` withdrew had four random characters for a message](withdrawn-call-has-garbled-message.md)
- [Only an archive's first file was read](zip-shard-keeps-only-first-file.md)
- [Partitions around an archive were dropped](zipped-partitions-are-dropped.md)

## Training's arithmetic or settings

- [A rounding error told a row's label to its category](fold-subtraction-leaks-label.md)
- [Five large targets flattened every tree](few-large-targets-flatten-levels-forest.md)
- [In Java's forest, rare values shared zero's bin](java-forest-bins-rare-values-with-zero.md)
- [In Java's forest, outliers drowned the other targets](java-forest-loses-targets-beside-outliers.md)
- [In Java's forest, a constant feature ended a branch](java-forest-stops-at-constant-features.md)
- [Some LightGBM ranks lost the training booster that they asked to keep](kept-booster-loses-its-rows.md)
- [Rare values shared a common value's bin](levels-bin-negatives-with-zero.md)
- [Light rows outvoted heavy ones](light-rows-outvote-heavy-ones.md)
- [Accepted options failed in mid-training](lightgbm-accepted-options-fail.md)
- [After an abort, callbacks got a made-up tree](lightgbm-callback-gets-made-up-tree.md)
- [With GOSS, a rerun on other cores changed the model](lightgbm-goss-rerun-other-cores.md)
- [A differing `categorical_feature` was ignored](lightgbm-ignores-categorical-feature.md)
- [Ranks checkpointed at different iterations](lightgbm-ranks-checkpoint-apart.md)
- [A rerun with other rows was accepted before the first tree](lightgbm-rerun-other-rows-passes.md)
- [With sparse features, a rerun on other cores was refused](lightgbm-sparse-rerun-diverges.md)
- [A LightGBM rerun with other rows passed if they were a subset](lightgbm-subset-rerun-other-rows.md)
- [Unequal shards lost the finished model](lightgbm-uneven-shards-lose-model.md)
- [A share of the rows was up to 16 times too small by levels](share-of-rows-ignored-with-weights.md)
- [Small shards decided all the bins](small-shards-decide-all-bins.md)
- [A forest whose passes shrank was another model](smaller-passes-give-another-model.md)

## A failure was swallowed, or taken for another kind

- [A finished fit failed because a worker deleted the same files](two-deleters-fail-finished-fit.md)
- [A backup to a symbolic link replaced the link](backup-replaces-the-link.md)
- [A call failed once the folder of its submission had gone](call-fails-after-temporary-folder-goes.md)
- [Java: `close` threw on the shared I/O thread](close-after-finished-chain-throws.md)
- [A passing disk error at a start kept a node down](disk-error-exits-2.md)
- [A damaged file in Numba's cache failed every fit](empty-numba-cache-fails-every-fit.md)
- [An exception in a method of `$node` or `$range` halted the node](exception-in-system-method-halts-node.md)
- [An exception on one replica became that replica's own result](exception-on-one-replica.md)
- [A driver that ended with status 0 left its results to every later night](exit-zero-leaves-stale-results.md)
- [A failed launch logged the run token](failed-launch-logs-run-token.md)
- [A failed fit gave old trees the new classes](failed-refit-relabels-old-trees.md)
- [One Java client's failed tick dropped other clients' alarms](failed-tick-drops-alarms.md)
- [The first party of a new allreduce was refused, and the others waited](first-party-full-hangs-allreduce.md)
- [A blank folder's first write waited for ever once it had met a full disk](first-write-waits-for-ever-on-a-full-disk.md)
- [A frozen exception broke its run](frozen-exception-breaks-run.md)
- [A full disk halted a node at an upgrade's commit](full-disk-halts-upgrades-commit.md)
- [Replicas disagreed on merges into a map at its limit](full-map-splits-replicas.md)
- [Large merges into a full small heap miss their deadlines (C10, open)](full-small-heap-holds-merges.md)
- [A generic call was refused on a type that is neither listed nor deployed](generic-call-refuses-unlisted-type.md)
- [A Redis command answered an error, and destroyed the value](getdel-error-destroys-value.md)
- [A JDK update under one node failed deployed calls for good](jdk-update-fails-deployed-calls.md)
- [joblib's backend ignored an initializer](joblib-ignores-initializer.md)
- [A named party's call could never fit, and the others waited](known-named-refusal-hangs-allreduce.md)
- [Totals over 48 MB were dropped again and again](large-totals-dropped-again-and-again.md)
- [One slow pass failed a forest as ten deaths](one-slow-pass-fails-forest.md)
- [A Python client's block that was raising hid the items of `close`](raising-block-hides-closers-items.md)
- [Some Redis commands that lacked room got `FULL`, and others `OOM`](redis-refusal-says-full.md)
- [A refused `lease` ended a Python client's renewals for good](refused-lease-ends-renewals.md)
- [Java: a result that was too large for the heap was fetched for ever](result-over-heap-hangs-wait.md)
- [A token in the wrong setting was printed](run-token-as-namespace-is-printed.md)
- [A folder could end every start](starting-without-a-group.md)
- [An orderly stop stranded a lease whose reply was unsent](stop-strands-unsent-lease.md)
- [A take waited past its wait limit on an overfull node or far over a quota](take-waits-past-its-limit.md)
- [A worker was told FULL although its writes were made](task-told-full-after-its-writes.md)
- [A task with too many writes left its set open](too-many-writes-leave-set-open.md)
- [Two kills during starts made a sound node run without a group](two-kills-leave-group-out.md)
- [A malformed contribution left the other parties waiting](unsorted-sparse-hangs-allreduce.md)
- [A command that could not print its result exited with 0](unwritten-result-exits-0.md)
- [An entry that only waited its turn was blamed for two power cuts](waiting-entry-blamed-for-two-deaths.md)
- [A worker whose cluster had gone never left](worker-outlives-its-cluster.md)

## The test was wrong, or could not fail

- [The simulator counted an expired acquire and the next one as one call](acquire-after-expiry-counted-once.md)
- [A simulated run was slow, and not stuck](bulk-rounds-outlast-the-simulator.md)
- [The simulator's checker aged leases during a backup's pause](checker-ages-leases-during-a-pause.md)
- [The simulator's checker gave a take its neighbour's item](checker-gives-a-take-its-neighbours-item.md)
- [The simulator's checker missed a copy that was never logged](checker-misses-unlogged-copy.md)
- [The simulator looked for a drained node's removal in the next cluster's map](disk-watch-reads-the-next-clusters-map.md)
- [The fault suite took a run that it had frozen for a refused one](frozen-run-counts-as-refused.md)
- [The simulator missed that an allreduce had forgotten a late round](late-round-forgotten-unseen.md)
- [The simulator took a resumed arrival for a new one](left-over-arrival-checked-as-new.md)
- [The allreduce's model excused too much once any group was short of room](loosened-allreduce-model.md)
- [A broken chain's call could pass for a later one](loosened-chained-call-identities.md)
- [An expired acquire could keep permits after a clean close](loosened-expired-acquire.md)
- [The fault suite excused `FULL` for calls that free room](loosened-full-for-poll-and-remove.md)
- [A folder that was refused late excused a stuck cluster](loosened-late-refusal.md)
- [Tiny queues no longer cut calls into pieces](loosened-pieces-in-tiny-queues.md)
- [A restart cleared any stall of a seed that was short of memory](loosened-restart-with-larger-heaps.md)
- [A salvage could lack any range once one group had no copy](loosened-salvage-check.md)
- [No semaphore could hang a seed](loosened-semaphore-contests.md)
- [The soak needed no primary to return, and did not bound a refill](loosened-soak.md)
- [The check of a woken original could be skipped](loosened-woken-original.md)
- [The fault suite took a refused repeat for a call without an answer](refused-repeat-recorded-as-no-answer.md)
- [`RerunsIT` gave its clients the addresses of nodes that had not joined](reruns-test-gave-addresses-of-joining-nodes.md)
- [A long row of an allreduce's shortages left the search undecided](row-of-shortages-leaves-search-undecided.md)
- [The simulated operator vouched for an old copy](simulated-operator-vouches-for-an-old-copy.md)
- [The simulator gave no room to a node that moves were waiting for](simulator-gives-no-room-for-planned-moves.md)
- [The simulator did not go where the worst bugs lay](simulator-lacked-restores-and-unequal-nodes.md)
- [A total of 410 tasks' writes, where 400 were expected, was the checker's mistake](task-total-too-high-after-upgrade.md)
- [Four paths had no test](tests-lost-their-paths.md)

## Others

- [Monitoring called a party missing while its large reduce was held (D6)](held-reduce-shown-as-missing.md)
- [A reloaded status page lost a dead node's traffic](reloaded-page-loses-dead-nodes-traffic.md)

## Found in 0.7.0 or later, and not yet sorted

- [A column of over 262,144 values was mostly forgotten](300000-values-are-forgotten.md)
- [A named worker that passed a set to `get_all` could not be rerun](a-set-of-keys-made-a-rerun-diverge.md)
- [Unpacking a new release under a running node failed its deployed types' calls](another-releases-jar-failed-deployed-calls.md)
- [One worker opened a barrier of two](arrive-after-a-given-up-wait.md)
- [The record of who dropped a namespace went with one node](audit-line-went-with-its-node.md)
- [A design whose rows all repeat passed for a table of copies](balanced-design-passes-for-copies.md)
- [By levels, nearly equal features and small noisy tables scored far below exact trees](bins-hide-fine-detail.md)
- [A burst took a tenant far past its quota](burst-passed-a-tenants-quota.md)
- [A worker's cache kept too much between lives, and too little of a large value](cache-of-shared-values.md)
- [A replaced worker, or one on Slurm, read another folder's files](call-runs-in-wrong-folder.md)
- [Every call drew the same random numbers](calls-draw-same-random-numbers.md)
- [Calls missed their driver's command line, variables, settings and kind of arrays](calls-miss-drivers-settings.md)
- [Carrying a driver's assignments broke programs that 0.7.0 got right](carried-assignments-break-sound-programs.md)
- [A change inside a fitted tree was ignored after the first prediction](change-inside-a-tree-is-ignored.md)
- [A checkpoint can cover the lost writes of other workers' tasks](checkpoint-covers-others-lost-writes.md)
- [A weighted forest depended on how its rows were cut into files](class-weight-model-depends-on-files.md)
- [A client of 0.6.0 could still lose an item](clients-of-0.6.0-kept-their-faults.md)
- [Closing a client dropped what its loop over tasks held](closing-dropped-what-a-loop-held.md)
- [Closing `muster.worker.client()` made a call ten times](closing-lent-client-repeats-call.md)
- [A column of amounts became a category, and one of postcodes became numbers](column-is-silently-lost.md)
- [A driver's command line was written to the nodes' disks](command-line-reaches-cluster.md)
- [Common values lost either their means or their identity](common-values-lose-their-means-or-names.md)
- [An item that another thread had confirmed still kept a named client from making changes](confirmed-item-still-refused-changes.md)
- [Ids of copied rows gained importance with no warning](copied-ids-gain-importance-silently.md)
- [Copied rows made the out-of-bag score too good with no warning](copied-rows-flatter-the-score-with-no-warning.md)
- [A CSV file beside a Parquet file was fetched many times](csv-beside-parquet-is-fetched-many-times.md)
- [One worker that had been cut off failed the whole fit](cut-off-worker-fails-fit.md)
- [The dearest products shared one rank, and low outliers blurred the order](dear-products-share-a-rank.md)
- [A delete overtook the waiters that a deployed object's change had released](delete-overtook-released-waiters.md)
- [Java swapped two `add`s of a deployed object in a side-by-side block](deployed-adds-swapped.md)
- [By levels, a row that was drawn twice counted twice for `min_samples_leaf`](draws-count-as-rows.md)
- [What a failed fit had left held up the next driver](earlier-fit-holds-up-restart.md)
- [A category whose values had a few equal rows each was not used](equal-rows-drop-a-category.md)
- [A token can kill the nodes by giving each call a new client id](ever-new-clients-fill-the-nodes.md)
- [Before Python 3.12, `sys.exit(main())` counted as a failure](exit-of-main-counts-as-failure.md)
- [A flood over many connections held up other runs](flood-over-many-connections.md)
- [A forest's worker could run code on its driver](forest-worker-runs-code-on-driver.md)
- [A driver got the result of its forked child's call](forked-child-swaps-results.md)
- [A model of 0.7.0 refused the Parquet category of durations that it was fitted on](format-1-refuses-its-training-file.md)
- [A frame's column of Fractions was refused](fractions-are-refused.md)
- [No file or frame could be fitted on Python 3.9](frames-and-files-fail-on-python-3.9.md)
- [Frames' columns were handed to NumPy unchecked](frames-go-through-numpy.md)
- [One passing error of an FTP server dropped a partition](ftp-busy-listing-drops-partition.md)
- [A glob of two levels on FTP failed with no fault](ftp-glob-fails.md)
- [A task that was handed back in an outage counted as a death](hand-back-in-an-outage-counted-as-a-death.md)
- [Every HDFS source failed with a TypeError](hdfs-sources-are-refused.md)
- [An id that follows the rows' order leaked the label with no warning](id-that-counts-the-rows-gets-no-warning.md)
- [A worker imported a module with a later environment than its driver had](import-sees-later-environment.md)
- [`INCR` added to a large double's rounded digits](incr-added-to-rounded-digits.md)
- [joblib's later batches lost the driver's decimal context](joblib-batches-lose-decimal-context.md)
- [joblib's backend kept a run that had been closed](joblib-kept-a-closed-run.md)
- [joblib's backend ran twice `n_jobs` calls at once](joblib-passes-n-jobs.md)
- [Some kept CSV cells changed, and long ids became floats](kept-cells-change.md)
- [A large model kept a file that was damaged during its fit](large-model-keeps-damaged-file.md)
- [A slow last call withheld the results of its batch](last-call-holds-its-batch.md)
- [The latency of calls counted a run's waits](latency-counts-runs-waits.md)
- [A thread that a call had left kept its worker's job running](left-thread-keeps-job.md)
- [By levels, whether one amount exceeds another was learnt badly](levels-cannot-compare-two-amounts.md)
- [The advised lifecycle rule deleted a large model's trees](lifecycle-rule-deletes-large-model.md)
- [LightGBM lost features when each rank held its own partition](lightgbm-bins-come-from-one-rank.md)
- [LightGBM's medians and quantiles were wrong if the ranks held partitions](lightgbm-quantiles-follow-the-ranks.md)
- [A monitor's token killed every node](limited-token-filled-the-directory.md)
- [Links between nodes outlived the certificate that had proved them](links-outlived-their-authority.md)
- [A source's listing silently left out partitions](listings-drop-rows.md)
- [predict_to invented rows in a CSV file of one column](lone-column-shifts-predictions.md)
- [A damaged working file changed the model, and a lost one discarded every tree](lost-file-discards-forest.md)
- [A CSV file that lacked the feature T got the cells of t for it](missing-column-takes-its-namesake.md)
- [More workers refused a category that fewer had accepted](more-workers-refuse-a-category.md)
- [A namespace's restore silently reset the fields of deployed types](namespace-restore-loses-fields.md)
- [A tenant passed its quota without bound, through new namespaces](new-namespaces-passed-tenants-quota.md)
- [One order could not hold the odds of many classes](one-order-for-many-classes.md)
- [One `put-all` stalled the whole cluster](one-put-all-stalls-the-cluster.md)
- [The open bugs of runs and forests](open-bugs-of-runs-and-forests.md)
- [The open bugs of the store at its limits](open-bugs-of-the-store.md)
- [The one replica that still had the lost calls was overwritten in silence](overruled-replica-is-overwritten.md)
- [Pacing tenants slowed their sums and failed their Redis writes](pace-hurt-sound-tenants.md)
- [Passing faults of storage failed calls, and a silent storage hung them](passing-faults-of-storage.md)
- [`PING` aborted a Redis transaction](ping-aborted-a-transaction.md)
- [What the JVM printed went into a piped backup](piped-backup-takes-in-jvm-log.md)
- [The pipeline could not be pickled on NumPy 1](pipeline-cannot-be-pickled-on-numpy-1.md)
- [Five ways in which a deployed type's fields came back otherwise](plain-data-came-back-otherwise.md)
- [Postcodes such as 1012 AB were refused as amounts](postcodes-are-refused-as-amounts.md)
- [`predict_to` dropped rows, rounded ids and wrapped dates](predict-to-changes-rows-and-cells.md)
- [With a rare class, a category gave the labels away](rare-class-leaks-through-common-values.md)
- [Two runs shared a counter through the Redis port](redis-password-was-ignored.md)
- [A named call that was repeated after `to_thread` counted twice](repeat-of-another-threads-call.md)
- [A rerun dropped the write for an item that it had received](rerun-drops-the-write-for-an-item.md)
- [A named `poll` passed over the item that its own earlier try held](rerun-polls-past-its-items.md)
- [A node that was down when a token was removed took it back](restart-forgot-a-withdrawn-token.md)
- [A driver with other cores or memory grew every tree again](restart-on-other-cores-begins-again.md)
- [A restarted driver got the old input's totals](restarted-driver-gets-old-totals.md)
- [A restore from a named pipe closed the cluster](restore-from-named-pipe-closes-cluster.md)
- [A namespace's restore was refused for another's large item](restore-refused-for-others-large-item.md)
- [A restored copy of a run deleted the live original's files](restored-copy-deletes-originals-files.md)
- [After a restore, a dead run was shown as running](restored-dead-run-stays-running.md)
- [`reuse=True` gives a result that was made with another environment variable (open)](reuse-ignores-environment.md)
- [A run said `finished` though its calls were dropped, or its driver had failed](run-says-finished-wrongly.md)
- [Salvage silently dropped a namespace that had once been restored](salvage-drops-restored-namespace.md)
- [Salvage could overwrite an outvoted copy](salvage-overwrites-outvoted-copy.md)
- [The same rows got other predictions from a file, a frame or the pipeline](same-rows-get-other-predictions.md)
- [`save` replaced a good model with one that `load` refused](saved-model-cannot-be-loaded.md)
- [A call got a script's class half reset, or before it had its hash](scripts-class-is-half-made.md)
- [A full panel lost its shops' levels, and races' ids leaked their results](seasons-hide-the-shops.md)
- [On a secured cluster, a result that could never fit waited three minutes](secured-result-waits-for-room.md)
- [A secured run denied every result of over 16 MiB](secured-run-denies-large-results.md)
- [Seeded programs stopped repeating](seeded-programs-stop-repeating.md)
- [The shipped timer could never take a backup](shipped-timer-takes-no-backup.md)
- [Two changes of one key swapped places in a side-by-side block](side-by-side-changes-swapped.md)
- [Sixteen files decided whether a column is a category](sixteen-files-decide-a-columns-kind.md)
- [A namespace's restore spent its leases](slow-restore-spends-leases.md)
- [A Slurm job that one of its partitions allowed was cancelled](slurm-job-of-two-partitions.md)
- [Text whose sorted order means something scored far below plain codes](sorted-text-loses-to-plain-codes.md)
- [Threads changed the last bits of a sparse matrix's predictions](sparse-predictions-depend-on-threads.md)
- [`status` exited with 0 while it said that confirmed calls may be missing](status-exits-0-on-lost-calls.md)
- [Workers ran other code after a folder was swapped before `import muster`](swapped-folder-runs-other-code.md)
- [Partitions of Delta Lake, Hudi and Iceberg were read with their outdated files](tables-with-logs-are-read.md)
- [Two parts of tables with logs were read with their outdated files](tables-with-logs-slip-through.md)
- [A worker began a task long after its limit](task-began-after-its-limit.md)
- [A restarted driver got a team's old totals by waiting for a later level](team-gives-old-totals-at-later-level.md)
- [One tenant deleted the others' records, and saw their sizes](tenants-reached-each-other.md)
- [Three sound sources that 0.7.0 read were refused](three-sources-are-refused.md)
- [Two wrong folders of five gave numbers twice, since a ticket was honoured twice](ticket-honoured-twice.md)
- [The timer deleted a lost cluster's last backups](timer-deletes-other-clusters-backups.md)
- [A Java worker that lent its arrays failed on tiny tasks](tiny-tasks-kept-their-loans.md)
- [Working tokens stood in a node's log and in a run's record](tokens-in-logs-and-records.md)
- [A whole tree that drew no row was grown on all of them](tree-that-draws-no-row-takes-all.md)
- [Two wrong disks of five lost confirmed calls](two-wrong-disks-of-five.md)
- [Unpacking a release under a running node failed its deployed types](unpacking-breaks-deployed-types.md)
- [The previous release started on a folder that it could not replay](unpinned-folder-held-new-entries.md)
- [Waiters filled a quota, and kept out the call that would release them](waiters-kept-out-their-put.md)
- [A warm start counted trees of another table as out of bag](warm-start-scores-trees-of-another-table.md)
- [No glob on a web server could be fitted](web-glob-never-fits.md)
- [A local worker that started in an outage failed its run](worker-in-outage-fails-run.md)
- [A worker's event and path stayed in its environment](workers-event-leaks-into-calls.md)
- [A category of times with a zone got different predictions from different sources](zoned-times-differ.md)
