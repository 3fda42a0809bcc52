package io.muster.client.engine;

import static io.muster.client.engine.Time.MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * Where one run of a named client stands in the series of its numbered calls, and whether it may make new ones. Records lie
 * in their objects' groups, where a call that differs from an earlier run's might just find none and run. So a run uses its
 * turn only once it has been given every record that the groups counted when it took over.
 */
final class Series {
    /** Until the run has asked whether it is its name's first. */
    private static final long NO_TURN = -1;

    private static final long CLOCK_JUMP_MILLIS = 1000;
    private static final long FIRST_PAUSE = 20 * MILLIS;
    private static final int MOST_DOUBLINGS = 6;

    final String name;
    final byte[] nameBytes;
    private final Environment environment;
    private long next = 1;
    private long floor = 1;

    /** How many checkpoints have been sent since {@link #next} last moved. */
    private long serial;

    private long turn = NO_TURN;

    /** How many records there were from {@link #next} on, as of the takeover. */
    private long unseen;

    private int losses;

    /** The latest of the name's turns that this run has drawn, and the connection on which it heard of it. */
    private long drawn;

    private long drawnOn;

    /** The wall clock less the monotonic one, at the last request. */
    private long clockOffsetMillis;

    /** The last request, if it may have a record although it was not settled. */
    private @Nullable Doubt doubt;

    private record Doubt(CallBody body, long context) {}

    Series(String name, Environment environment) {
        this.name = name;
        this.environment = environment;
        nameBytes = name.getBytes(UTF_8);
    }

    long next() {
        return next;
    }

    boolean hasBegun() {
        return turn != NO_TURN;
    }

    boolean hasTurn() {
        return turn > 0;
    }

    boolean isInDoubt() {
        return doubt != null;
    }

    /** Whether there are records beyond those that the request under way has been given. */
    boolean hasUnseenRecords(CallBody underWay) {
        return unseen > 0 && unseen > underWay.recordedCount();
    }

    void begun(long givenTurn, long connection) {
        turn = drawn = givenTurn;
        drawnOn = connection;
    }

    /** Clones of a snapshot would share a turn, and could then differ unseen. But each needs a new connection. */
    boolean mustDraw(long connection) {
        return connection != drawnOn;
    }

    /** Only the clone that draws first keeps the turn. */
    void drew(long drawnNow, long connection) {
        if (drawnNow != drawn + 1) {
            dropTurn();
        }
        drawn = drawnNow;
        drawnOn = connection;
    }

    /** Says whether the request resumes the one in doubt. Any other must take over, which stops that one's late copies. */
    boolean start(CallBody body, long context, long now) {
        dropTurnIfCloned(now);
        if (doubt == null) {
            return false;
        }
        if (doubt.context == context && doubt.body.equals(body)) {
            return true;
        }
        doubt = null;
        dropTurn();
        return false;
    }

    /** A draw does not show that the original ran on after its snapshot. The wall clock will have jumped by that long. */
    private void dropTurnIfCloned(long now) {
        long offset = environment.wallClockMillis() - now / MILLIS;
        if (Math.abs(offset - clockOffsetMillis) > CLOCK_JUMP_MILLIS) {
            dropTurn();
        }
        clockOffsetMillis = offset;
    }

    Identity.Numbered identityOf(CallBody body, long context) {
        return new Identity.Numbered(nameBytes, next, floor, hasUnseenRecords(body) ? 0 : turn, context);
    }

    /** The records are counted from {@link #next} on. */
    void tookOver(long newTurn, long records, long connection) {
        begun(newTurn, connection);
        unseen = records;
    }

    /** A twin has taken over. Returns how long to leave it alone, or the two would take turns at every call. */
    long loseTurn() {
        dropTurn();
        long pause = environment.random().nextLong(FIRST_PAUSE << losses);
        losses = Math.min(losses + 1, MOST_DOUBLINGS);
        return pause;
    }

    void dropTurn() {
        turn = Math.min(turn, 0);
        unseen = 0;
    }

    void settle(int numbersUsed) {
        next += numbersUsed;
        unseen = Math.max(0, unseen - numbersUsed);
        serial = 0;
        doubt = null;
    }

    void leaveInDoubt(CallBody body, long context) {
        if (hasUnseenRecords(body)) {
            dropTurn();
        }
        unseen = 0;
        body.giveBack();
        doubt = new Doubt(body, context);
    }

    long nextSerial() {
        return ++serial;
    }

    void checkpointStored() {
        floor = next;
    }

    void resumeAt(long number, long savedSerial) {
        next = floor = number;
        serial = savedSerial;
        doubt = null;
        dropTurn();
    }
}
