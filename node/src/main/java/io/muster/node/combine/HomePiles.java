package io.muster.node.combine;

import io.muster.node.combine.HomePile.Kin;
import io.muster.node.pile.PileMemory;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.PileVerdict;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.objects.core.RoundPart;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.records.CombinedMembers;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The piles that a node's relays add their clients' calls to, for its {@link PileSender} to see off. Any thread may use it. */
public final class HomePiles {
    /** A smaller call is mostly header, which travels anyway. */
    public static final int LEAST_ARGUMENT_BYTES = 256;

    public final Cohorts cohorts;

    final PileMemory memory;
    final long bulkBytes;

    /** The latest pile of each kin, until it is settled. */
    final Map<Kin, HomePile> latest = new ConcurrentHashMap<>();

    final Queue<News> news = new ConcurrentLinkedQueue<>();

    private final int origin;
    private final LongSupplier nanoClock;
    private final Runnable wakeSender;
    private final AtomicLong lastId;

    /**
     * A pile has been opened, or has gained parties.
     *
     * @param before the pile of its kin that it has replaced
     * @param isDoubtful whether it has one call that may be a repeat, and takes no others until the primary has been asked
     */
    record News(HomePile pile, @Nullable HomePile before, boolean isDoubtful) {}

    /** The first id must be random, or a verdict on an earlier run's pile could be taken for one on this run's. */
    public HomePiles(
            int self, PileMemory memory, long bulkBytes, LongSupplier nanoClock, Runnable wakeSender, long firstId) {
        this.memory = memory;
        this.bulkBytes = bulkBytes;
        this.nanoClock = nanoClock;
        this.wakeSender = wakeSender;
        origin = Envelopes.origin(self, PileVerdict.RELAY);
        lastId = new AtomicLong(firstId);
        cohorts = new Cohorts(nanoClock, wakeSender);
    }

    /** The combiner of a call that may be a member, whose arguments are yet to be checked. */
    public static @Nullable Combiner combinerOf(CallView call) {
        // A step that waits has the flag even in its first copy, since it cannot know whether an earlier run made it.
        boolean resumes = call.extendsLimit() && (call.isRetry() || call.kind() != CallHeader.STEP);
        return call.argumentsLength() < LEAST_ARGUMENT_BYTES || resumes || !CombinedMembers.mayInclude(call)
                ? null
                : Combiners.of(call);
    }

    /** While it is, calls must wait with their senders' credit. */
    public boolean isFull() {
        return memory.heldBytes() > memory.limitBytes();
    }

    /**
     * Keeps none of the bytes. The caller must {@link #flush} soon.
     *
     * @param member the call, cut before its arguments
     * @param cohort the workers that its caller will wait for, if it has said so
     * @param holdsCredit whether the calls behind it keep room that other parties may need, until it has parked
     */
    public HomePile add(
            CallView call, Partial partial, EnvelopeWriter.Call member, @Nullable Cohort cohort, boolean holdsCredit) {
        boolean isAlone = call.argumentsLength() > PileMemory.mostOperandBytes(memory.limitBytes());
        boolean isHeld = cohort != null && !isAlone && !call.isRetry() && cohort.holdsTotals();
        Kin kin = new Kin(new Target(call, partial), isHeld ? cohort : null, call.isRetry());
        // A worker that was in the last round is no rerun, and a small sum costs little to send again.
        boolean isDoubtful =
                call.isRetry() || (cohort == null && partial instanceof RoundPart && partial.bytes() >= bulkBytes);
        if (isAlone) {
            HomePile own =
                    new HomePile(kin, origin, lastId.incrementAndGet(), call, partial, memory, nanoClock.getAsLong());
            own.closeWithOnly(partial, member);
            news.add(new News(own, null, isDoubtful));
            return own;
        }
        while (true) {
            HomePile found = isDoubtful ? null : latest.get(kin);
            if (found != null && !found.isClosed() && found.add(call, partial, member, !holdsCredit)) {
                noteParties(found);
                return found;
            }
            HomePile made =
                    new HomePile(kin, origin, lastId.incrementAndGet(), call, partial, memory, nanoClock.getAsLong());
            synchronized (made) { // So that no other relay finds it empty.
                if (isDoubtful
                        || (found == null ? latest.putIfAbsent(kin, made) == null : latest.replace(kin, found, made))) {
                    made.add(call, partial, member, !holdsCredit);
                    made.isNews = true;
                    news.add(new News(made, found, isDoubtful));
                    return made;
                }
            }
        }
    }

    /** A member's client has gone. Its rerun would spoil the total by taking the turn, so the pile waits for its cohort no longer. */
    public void onOrphan(HomePile pile) {
        if (!pile.hasOrphan && !pile.isClosed()) {
            pile.hasOrphan = true;
            news.add(new News(pile, null, false));
        }
    }

    public void flush() {
        if (!news.isEmpty()) {
            wakeSender.run();
        }
    }

    /** Its primary must hear of every party, or it would go on waiting for those that it lacks. */
    void noteParties(HomePile pile) {
        if (pile.isOfRound() && !pile.isNews) {
            pile.isNews = true;
            news.add(new News(pile, null, false));
        }
    }
}
