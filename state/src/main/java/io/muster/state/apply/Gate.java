package io.muster.state.apply;

import io.muster.objects.compat.LogRules;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.state.core.Slots;
import io.muster.state.core.SnapshotFormat;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps calls out of a group: for a moment while a backup is taken, or until a restore is whole. It is replicated, and
 * each of its changes can be repeated or come late. A restore of one namespace has the same stages, but leaves it open.
 */
public final class Gate {
    /** The directory's list of members, which belongs to the cluster and not to its data. */
    public static final String CLUSTER_TYPE = "$cluster";

    private static final long MAX_PAUSE_MILLIS = 2000;
    private static final int EARLIER_PAUSES_KEPT = 16;
    private static final byte[] PAUSED = Status.LATER.result("a backup is being taken");
    private static final String UNFINISHED =
            "the cluster is being restored; if that was interrupted, run `muster restore` again";
    private static final String NOT_WHOLE =
            "a part of the backup could not be loaded, so the cluster stays closed: restore again";
    private static final String NAMESPACE_NOT_WHOLE = "a part of the namespace could not be loaded";

    /** In a saved gate, in place of the stage, which follows the generation. */
    private static final String OF_NAMESPACE = "NAMESPACE";

    /** The same, if the time at which the namespace's clock stands follows the generation. */
    private static final String OF_STILL_NAMESPACE = "STILL-NAMESPACE";

    /** In place of that time. */
    static final long RUNNING = -1;

    /** How far a restore has come. */
    enum Stage {
        NONE,
        BEGUN,
        LOADING,
        /** A batch could not be loaded, so only another attempt can make the group whole. */
        BROKEN,
        FINISHED
    }

    /** A pause is not recorded like a call, so a late copy of an earlier one is known by its id. */
    private final LongArrayList earlierPauseIds = new LongArrayList();

    private long pauseId;
    /** In group time, or 0 once the pause is over. */
    private long pausedUntil;

    private boolean resumedInTime;
    private Stage stage = Stage.NONE;
    private String backup = "";

    /** That the restore loads into, or 0 if it is of the whole cluster. */
    private long generation;

    private long stillAt = RUNNING;

    private long attempt;
    private long lastBatch;
    /** The start of a batch that is too large for one call. */
    private byte[] fragments = {};

    public static boolean isAnswerOfPause(byte[] bytes, int offset, int length) {
        return Arrays.equals(PAUSED, 0, PAUSED.length, bytes, offset, offset + length);
    }

    boolean isClosed() {
        return pausedUntil != 0 || isRestoring();
    }

    /** Why a closed gate turns the call back, or null if it may pass. */
    byte @Nullable [] refusal(CallView call) {
        boolean range = Slots.isRangeCall(call);
        String method = call.method().toString();
        if (call.type().toString().equals(CLUSTER_TYPE) || (range && method.equals(OperatorMethods.ALIGN_NUMBERS))) {
            return null;
        }
        if (!isRestoring()) {
            return call.isRead() || (range && (method.equals("pause") || method.equals("resume"))) ? null : PAUSED;
        }
        if (range && method.startsWith("restore")) {
            return null;
        }
        // A copy of a change could still run later, so its caller cannot be told that it did not happen.
        return (call.isRead() || method.equals("pause") ? Status.FAILED : Status.LATER).result(UNFINISHED);
    }

    long millisUntilDue(long now) {
        return pausedUntil == 0 ? Long.MAX_VALUE : Math.max(0, pausedUntil - now);
    }

    /**
     * No lease can be renewed while the gate is closed, so that time must not reach the group's clock. Takes what it can of the
     * elapsed time off the pause, and returns the rest.
     */
    long absorb(long elapsedMillis, long now, LogRules rules) {
        if (isRestoring() && rules.guardsRestores()) {
            return 0;
        }
        if (pausedUntil == 0 || !rules.stopsClockInPauses()) {
            return elapsedMillis;
        }
        long pausedMillis = Math.clamp(elapsedMillis, 0, millisUntilDue(now));
        pausedUntil -= pausedMillis;
        return elapsedMillis - pausedMillis;
    }

    /** Ends a pause whose backup has gone away, and returns whether the gate is open. */
    boolean opensBy(long now) {
        if (now >= pausedUntil) {
            pausedUntil = 0;
        }
        return !isClosed();
    }

    boolean isPausedFor(long id) {
        return pausedUntil != 0 && pauseId == id;
    }

    void pause(long id, long now) {
        if (id != pauseId && !earlierPauseIds.contains(id)) {
            require(pausedUntil == 0, "another backup is being taken");
            earlierPauseIds.add(0, pauseId);
            earlierPauseIds.size(Math.min(earlierPauseIds.size(), EARLIER_PAUSES_KEPT));
            pauseId = id;
            pausedUntil = now + MAX_PAUSE_MILLIS;
            resumedInTime = false;
        }
    }

    /** Returns whether the pause lasted until it was asked to end. */
    boolean resume(long id) {
        if (isPausedFor(id)) {
            pausedUntil = 0;
            resumedInTime = true;
        }
        return pauseId == id && resumedInTime;
    }

    Map<String, Object> describeRestore() {
        return Map.of("stage", stage.name(), "backup", backup, "attempt", attempt);
    }

    /** A later attempt takes over from an earlier one, which can then neither load nor finish. */
    void beginRestore(long newAttempt, String ofBackup, boolean empty) {
        if (newAttempt == attempt && isRestoring()) {
            return;
        }
        require(isRestoring() || (stage == Stage.NONE && empty), "the cluster is not empty");
        require(!isRestoring() || backup.equals(ofBackup), "the cluster holds part of another backup");
        require(newAttempt > attempt, "another restore has taken over");
        stage = isRestoring() && stage != Stage.BEGUN ? Stage.LOADING : Stage.BEGUN;
        backup = ofBackup;
        attempt = newAttempt;
        lastBatch = 0;
        fragments = new byte[0];
    }

    /** Returns false for a copy of the call that began it. */
    boolean beginNamespace(long newAttempt, long newGeneration, boolean isUnused, long newStillAt) {
        if (newAttempt == attempt && newGeneration == generation) {
            return false;
        }
        require(!isRestoring(), UNFINISHED);
        require(newAttempt > attempt, "another restore has taken over");
        require(isUnused, "the namespace is in use");
        stage = Stage.LOADING;
        backup = "";
        generation = newGeneration;
        stillAt = newStillAt;
        attempt = newAttempt;
        lastBatch = 0;
        fragments = new byte[0];
        return true;
    }

    /** The part of a batch that an interrupted restore left would otherwise take room until the next one. */
    public void onDropped(long dropped) {
        if (dropped == arrivingGeneration()) {
            stage = Stage.BROKEN;
            fragments = new byte[0];
        }
    }

    /** The generation that is being restored alone, or 0. */
    public long arrivingGeneration() {
        return isUnderWay() ? generation : 0;
    }

    /** The group time at which the clock of that generation stands, or {@link #RUNNING}. */
    long stillAt() {
        return arrivingGeneration() == 0 ? RUNNING : stillAt;
    }

    boolean awaitsBatch(long ofAttempt, long number) {
        return ofAttempt == attempt && isUnderWay() && number == lastBatch + 1;
    }

    boolean hasLoaded(long ofAttempt, long number) {
        return ofAttempt == attempt && stage == Stage.LOADING && number <= lastBatch;
    }

    int fragmentBytes() {
        return fragments.length;
    }

    void load(long ofAttempt, long number, byte[] bytes, boolean complete, Consumer<byte[]> loader, LogRules rules) {
        require(ofAttempt == attempt && isUnderWay(), "another restore has taken over");
        require(stage != Stage.BROKEN, notWhole());
        try {
            if (number > lastBatch) {
                loadNext(number, bytes, complete, loader);
            }
        } catch (RuntimeException e) {
            stage = rules.guardsRestores() ? Stage.BROKEN : stage;
            throw e;
        }
    }

    private void loadNext(long number, byte[] bytes, boolean complete, Consumer<byte[]> loader) {
        require(number == lastBatch + 1, "a batch is missing");
        stage = Stage.LOADING;
        byte[] batch = new ByteWriter(fragments.length + bytes.length)
                .raw(fragments)
                .raw(bytes)
                .array();
        if (complete) {
            loader.accept(batch);
        }
        fragments = complete ? new byte[0] : batch;
        lastBatch = number;
    }

    void finishRestore(long ofAttempt, LogRules rules) {
        require(ofAttempt == attempt && stage != Stage.NONE, "another restore has taken over");
        require(!rules.guardsRestores() || (stage != Stage.BROKEN && fragments.length == 0), notWhole());
        stage = Stage.FINISHED;
    }

    private String notWhole() {
        return generation == 0 ? NOT_WHOLE : NAMESPACE_NOT_WHOLE;
    }

    void cancelRestore(long ofAttempt) {
        if (ofAttempt == attempt && stage == Stage.BEGUN) {
            stage = Stage.NONE;
        }
    }

    Gate copy() {
        ByteWriter out = new ByteWriter();
        write(out);
        return read(new ByteReader(out.array(), 1, out.size() - 1));
    }

    void write(ByteWriter out) {
        out.u8(SnapshotFormat.GATE).signed(pauseId).varint(pausedUntil).bool(resumedInTime);
        if (stillAt() != RUNNING) {
            out.text(OF_STILL_NAMESPACE).varint(generation).varint(stillAt);
        } else if (generation != 0) {
            out.text(OF_NAMESPACE).varint(generation);
        }
        out.text(stage.name()).text(backup).signed(attempt).varint(lastBatch).blob(fragments);
        PackedLongs.write(out, earlierPauseIds.toLongArray());
    }

    public static Gate read(ByteReader in) {
        Gate gate = new Gate();
        gate.pauseId = in.signed();
        gate.pausedUntil = SnapshotFormat.readNumber(in);
        gate.resumedInTime = in.bool();
        String first = in.text();
        boolean isStill = first.equals(OF_STILL_NAMESPACE);
        gate.generation = isStill || first.equals(OF_NAMESPACE) ? SnapshotFormat.readNumber(in) : 0;
        gate.stillAt = isStill ? SnapshotFormat.readNumber(in) : RUNNING;
        String stage = gate.generation == 0 ? first : in.text();
        gate.stage = Arrays.stream(Stage.values())
                .filter(each -> each.name().equals(stage))
                .findFirst()
                .orElseThrow(() -> new MalformedException("a restore is at an unknown stage"));
        gate.backup = in.text();
        gate.attempt = in.signed();
        gate.lastBatch = in.varint();
        gate.fragments = in.blob();
        gate.earlierPauseIds.addElements(0, PackedLongs.read(in));
        return gate;
    }

    /** Whether the whole group is closed for that. */
    boolean isRestoring() {
        return generation == 0 && isUnderWay();
    }

    boolean isUnderWay() {
        return stage != Stage.NONE && stage != Stage.FINISHED;
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Refusal(Status.FAILED, otherwise);
        }
    }
}
