package io.muster.node.tasks;

import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.state.api.AbandonedBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Takes up, for the groups that this node leads, the batches whose own nodes have died or stalled. Whatever fails here
 * is found again by a later search. The node thread owns it.
 */
public final class BatchRecovery {
    private static final long SEARCH_EVERY_MILLIS = 250;
    private static final int MOST_UNDER_WAY = 256;

    private final AttemptBatchers batchers;
    private final BatcherPort port;
    private final Supplier<List<AbandonedBatch>> search;
    private final Set<Job> underWay = new HashSet<>();
    private long nextSearchAt;

    private record Job(SetAddress set, long batch, boolean applies) {
        static Job of(AbandonedBatch end) {
            return new Job(
                    SetAddress.of(end.namespace(), end.set()), end.batch(), end instanceof AbandonedBatch.Unapplied);
        }
    }

    public BatchRecovery(AttemptBatchers batchers, BatcherPort port, Supplier<List<AbandonedBatch>> search) {
        this.batchers = batchers;
        this.port = port;
        this.search = search;
    }

    public void tick(long now) {
        if (now < nextSearchAt) {
            return;
        }
        nextSearchAt = now + SEARCH_EVERY_MILLIS;
        batchers.dropUnused();
        Map<Job, List<AbandonedBatch>> jobs =
                search.get().stream().collect(Collectors.groupingBy(Job::of, LinkedHashMap::new, Collectors.toList()));
        jobs.forEach((job, ends) -> {
            if (mayBegin(job) && underWay.add(job)) {
                switch (ends.getFirst()) {
                    case AbandonedBatch.Unapplied batch ->
                        new StagedBatch(port, job.set, job.batch, batch.receipts(), () -> {})
                                .apply(_ -> underWay.remove(job));
                    case AbandonedBatch.Unsettled piece ->
                        settle(job, isContested(ends) ? TaskCalls.CONTESTED : piece.worker(), ends);
                }
            }
        });
    }

    /** Each set has a place of its own, since another's writes may wait for room for good. */
    private boolean mayBegin(Job job) {
        List<Job> alike =
                underWay.stream().filter(other -> other.applies == job.applies).toList();
        return alike.size() < MOST_UNDER_WAY || alike.stream().noneMatch(other -> other.set.equals(job.set));
    }

    private static boolean isContested(List<AbandonedBatch> pieces) {
        return pieces.stream()
                .anyMatch(each ->
                        each instanceof AbandonedBatch.Unsettled piece && piece.worker() == TaskCalls.CONTESTED);
    }

    /** If the name is not a set's, there is nobody to commit the batch. */
    private void settle(Job job, long worker, List<AbandonedBatch> pieces) {
        job.set.ask(port, job.set.operation("settle", job.batch, worker), () -> {}, result -> {
            if (SetAddress.isOk(result)
                    ? Boolean.FALSE.equals(SetAddress.valueOf(result))
                    : result[0] == Status.WRONG_TYPE.code()) {
                LongArrayList receipts = new LongArrayList();
                pieces.stream()
                        .map(AbandonedBatch.Unsettled.class::cast)
                        .forEach(piece -> new StagedPiece(piece.turn(), piece.slot(), 0).addTo(receipts));
                new StagedBatch(port, job.set, job.batch, receipts.toLongArray(), () -> {})
                        .discard(() -> underWay.remove(job));
            } else {
                underWay.remove(job);
            }
        });
    }
}
