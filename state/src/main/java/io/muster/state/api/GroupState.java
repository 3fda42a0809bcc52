package io.muster.state.api;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Versions;
import io.muster.state.compat.evidence.HoldEvidence;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.records.CallList;
import io.muster.state.records.Envelope;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one group replicates: objects, call records, waiters and namespaces. It is deterministic: the same
 * {@link #advance}, {@link #apply} and {@link #splitOff} calls give the same answers and digest, whether or not the
 * state was restored from a snapshot on the way. One thread owns it. No call's bytes can make it throw.
 */
public interface GroupState {

    /** The first slot owned, which is the group's id. */
    int start();

    /** The first slot past those owned. */
    int end();

    StateView view();

    /** Comes before each {@link #advance}, with the entry's room and rules. */
    void allow(Room room);

    /** Comes before {@link #applyOutcomes} and {@link #splitOff}, whose entries have rules but no room. */
    default void follow(LogRules rules) {
        allow(Room.UNLIMITED.under(rules));
    }

    /** In a salvage, comes before an entry of release 0.3.0 that has holds of Redis pipelines, with what its log shows of each. */
    void foreseeHolds(Map<Long, HoldEvidence> byId);

    /** A wave's id is random, so no two holds share this. */
    static long holdId(long wave, int slot) {
        return wave ^ ((long) slot << Integer.SIZE);
    }

    /**
     * Begins a log entry: moves the group's clock on, ends waits whose limits have passed and forgets a bounded number
     * of idle clients.
     *
     * @param elapsedMillis how long the group has had a primary since the last advance
     * @param clusterTime the primary's reading of the clock that stamps come from
     */
    void advance(long elapsedMillis, long clusterTime, Replies replies);

    /** The highest cluster time that {@link #advance} has been given. */
    long clusterTime();

    /** Gives objects the random number that a new primary has logged. */
    void beginEra(int random);

    /** Runs a committed call at most once. With {@code full}, a call that could add data is refused. */
    void apply(Envelope call, boolean full, Replies replies);

    /** Has the effect of applying each in turn. All must have one operation. */
    void applyAll(CallList calls, boolean full, Replies replies);

    /** What became of a combined call. Unless it ran, nothing has changed and no member has been answered. */
    enum Combined {
        RAN,
        /** It may run if it comes again. */
        PUT_OFF,
        /** A member has run before, or may not run. */
        NOT_NEW,
        /** The object refused the total, or there is no room for it. */
        REFUSED
    }

    /**
     * Runs calls of one object as one, if all are new. Each gets its own record and answer.
     *
     * @param members the calls without their arguments
     * @param total what their {@link io.muster.objects.core.Partial} wrote
     */
    Combined applyCombined(CallList members, ByteReader total, boolean full, Replies replies);

    /** The same for a log of version 1, in which the first member is a merge of the total. Returns whether it ran. */
    boolean applyFold(CallList members, boolean full, Replies replies);

    /** A hint that the first {@code count} of these calls come next. It changes nothing. */
    default void prefetch(Envelope[] calls, int count) {}

    /** Runs a call that {@code CallView.isRead()}. It changes nothing. */
    void read(Envelope call, Replies replies);

    /**
     * Answers a retry from its record, or points its wait at the new return address, and changes nothing that is
     * replicated. Returns false if the call has to go through the log.
     */
    boolean answerRetry(Envelope call, Replies replies);

    /**
     * Has waiting calls of deployed types run, changing nothing, and returns their outcomes for the log, if any are ready.
     *
     * @param term in which this replica is the primary, or 0 if it is not
     * @param room a call whose outcome would not fit this fails with {@code FULL}
     * @param whenReady run on the node's thread when it is worth asking again
     */
    default byte @Nullable [] proposeOutcomes(long term, Room room, Runnable whenReady) {
        return null;
    }

    /** Applies what a primary's {@link #proposeOutcomes} returned, once it is committed. */
    default void applyOutcomes(ByteReader rounds, Replies replies) {}

    /** Gives up the slots from {@code slot} on, with their objects, records and waiters. No snapshot may be open. */
    GroupState splitOff(int slot);

    /** Opens a snapshot of the state as it is now, in about constant time. Only one may be open. */
    Snapshot freeze();

    /** The state at one instant, written out a little at a time between calls. */
    interface Snapshot {
        /** The next chunk, made in well under a millisecond, or null after the last, which closes the snapshot. */
        byte @Nullable [] nextChunk();

        /** Once closed by its last chunk: a hash that is equal on replicas frozen at the same point. */
        long digest();

        /** An estimate of the heap that it keeps alive beside the state, because calls have changed what it has yet to write. */
        long keptBytes();

        /** Whether one call has changed more than could be kept. It must then be abandoned, so ask before each chunk. */
        boolean isSpoilt();

        /** Closes the snapshot early. */
        void abandon();
    }

    /** Rebuilds a state from a snapshot's chunks, in order. Throws {@link MalformedException} on other bytes. */
    interface Restorer {
        void add(byte[] chunk);

        /** An estimate of the heap that the state holds so far. */
        long bytes();

        GroupState finish();
    }

    /** Makes states that know a set of object types. */
    interface Factory {
        /** It is at this version until an entry's mark raises it. */
        GroupState empty(int start, int end, int version);

        default GroupState empty(int start, int end) {
            return empty(start, end, Versions.CURRENT);
        }

        Restorer restorer();

        /** The same for a folder that a release of this format last ran on, or of 0 for none. */
        Factory upgradedFrom(int format);

        /** The deployed types that these states have found not to be deterministic, since this was last asked. */
        default List<Divergence> takeDivergences() {
            return List.of();
        }

        /** The version that a cluster needs for the call's method, or 0 for any. Any thread may ask. */
        int versionNeededBy(CallView call);

        /** Whether a long call can add no data. Only an extension's deletes can be long. */
        boolean onlyFrees(CallView call);

        /** Why this node cannot run stored types' code, or null if it can. */
        default @Nullable String codeOutage() {
            return null;
        }

        /** Finds out, in the background, whether it can again. */
        default void tryCodeAgain() {}
    }
}
