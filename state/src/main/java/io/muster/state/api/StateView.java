package io.muster.state.api;

import io.muster.protocol.CallView;
import io.muster.state.compat.evidence.HalfDoneWorkers;
import io.muster.state.core.Room;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What a node can ask about a {@link GroupState}, on the thread that owns it. Nothing that is replicated changes. */
public interface StateView {
    /** The version whose rules the group's reads follow, and the format of its snapshots. Any thread may ask, and may get an earlier one. */
    int version();

    /** Group time until {@link GroupState#advance} has work to do, or {@link Long#MAX_VALUE}. In constant time. */
    long millisUntilDue();

    /** The same for limits, leases and timers alone, which callers can see run out. It looks at every namespace. */
    long millisUntilAlarm();

    /**
     * Some of the named clients that hold much, alone or together, and others at the next call. Unless it looks
     * {@code everywhere}, they are in namespaces that have quotas.
     */
    List<ResultHolder> nextHolders(boolean everywhere, LongPredicate hasQuota);

    /** For the primary: the batches of tasks that need its help. */
    List<AbandonedBatch> abandonedBatches();

    List<Reminder> reminders();

    /** A copy of the parties that have counted in a round of an allreduce, or null if no more can with those terms. Keys may collide, so it is a hint. */
    @Nullable
    BitSet countedParties(long namespace, long objectKey, long round, int termsHash);

    /** Whether this backup has paused the group, so that nothing but its clock has changed since. */
    boolean isPausedFor(long backup);

    /** Whether a restore has begun and not finished, so that the group takes no calls. */
    boolean isRestoring();

    /** How often objects' code has thrown while the log was applied. It may be asked of a busy state. */
    long faults();

    /** Whether this copy has replayed an entry of release 0.3.0 that went by an estimate of the heap, which it cannot repeat. */
    boolean restsOnEstimate();

    /** Takes time in proportion to the objects. */
    void surveyOldWorkers(HalfDoneWorkers workers);

    /** A phrase for each key that release 0.5.0's log has left in doubt. If there are any, it visits every object. */
    List<String> keysInDoubt();

    /** Whether either value of one of those would undo a write that may have been acknowledged. */
    boolean hasContestedKey();

    /** An estimate of the heap held, in constant time. */
    long bytes();

    /** The part of that which the finished rounds of large allreduces take. */
    long keptTotalsBytes();

    /** About how much work a call's reads of whole maps would be, counted in bytes of copying. */
    long workOfWholeReads(CallView call);

    /** The most that this could be in a state of so many bytes. It may be asked of a busy state. */
    long mostWorkOfWholeReads(CallView call, long stateBytes);

    Charges charges();

    /** About the most that a split would add to {@link #bytes}. */
    long bytesCopiedBySplit();

    long objectCount();

    long waiterCount();

    /** The few busiest objects since this was last asked, busiest first. It is a sample, and not replicated. */
    List<HotObject> takeHottest();

    /** For each namespace, the rounds that have ended since this was last called. */
    List<RoundSummary> takeRounds();

    /** The slowest few of each namespace, since this was last called. */
    List<SlowRound> takeSlowRounds();

    /** The next entry has waited long for its commit, so the rounds that it ends last until this cluster time. */
    void noteLateAnswer(long clusterTime);

    /**
     * The bytes that count toward a {@link Room}'s ceiling.
     *
     * @param putOff what the calls that this replica has put off would have added; it is not replicated
     */
    record Charges(long total, long putOff) {}
}
