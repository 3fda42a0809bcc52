package io.muster.client.engine.named;

import static io.muster.client.engine.calls.Time.MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.engine.calls.CallBody;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Identity;
import io.muster.protocol.TurnCalls;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where one run of a named client stands in the series of its numbered calls, and whether it may make new ones. Records lie
 * in their objects' groups, where a call that differs from an earlier run's might just find none and run. So a run uses its
 * turn only once it has been given every record that the groups counted when it took over.
 */
final class Series {
    /** Until the run has asked whether it is its name's first. */
    private static final long NO_TURN = -1;

    private static final long FIRST_PAUSE = 20 * MILLIS;
    private static final int MOST_DOUBLINGS = 6;

    final String name;
    final byte[] nameBytes;
    final UnreadCalls unread = new UnreadCalls();
    private final Calls calls;
    private final Environment environment;
    private long next = 1;
    private long floor = 1;

    /** The number of the last checkpoint that this run has sent or loaded. */
    private long checkpointNumber;

    /** That of the last one at that number which it has stored or loaded, or 0. */
    private long serial;

    /** The digests of the states that it has sent under the serial after that. Any one of them may be stored. */
    private final Set<ByteBuffer> sentStates = new HashSet<>(0);

    /** Whether a store that failed may have taken effect, or may still. */
    boolean isStoreInDoubt;

    private long turn = NO_TURN;

    /** How many records there were from {@link #next} on, as of the takeover. */
    private long unseen;

    private int losses;

    /** The count of {@linkplain Calls#breaks breaks} when the turn came. */
    private long breaksAtTurn;

    /** The last request, if it may have a record although it was not settled. */
    private @Nullable Doubt doubt;

    private record Doubt(CallBody body, long context) {}

    Series(String name, Calls calls, Environment environment) {
        this.name = name;
        this.calls = calls;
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
        return doubt != null || isStoreInDoubt;
    }

    /** Whether there are records beyond those that the request under way has been given. */
    boolean hasUnseenRecords(CallBody underWay) {
        return unseen > 0 && unseen > underWay.recordedCount();
    }

    void begun(long givenTurn) {
        turn = givenTurn;
        breaksAtTurn = calls.breaks();
    }

    /** A run whose connection broke may be a snapshot's clone, whose original has gone on with the same turn. */
    void dropTurnIfBroken() {
        if (breaksAtTurn != calls.breaks()) {
            dropTurn();
        }
    }

    /** Says whether the request resumes the one in doubt. Any other must take over, which stops that one's late copies. */
    boolean start(CallBody body, long context) {
        dropTurnIfBroken();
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

    Identity.Numbered identityOf(CallBody body, long context, boolean onlyLooks) {
        return new Identity.Numbered(nameBytes, next, floor, onlyLooks || hasUnseenRecords(body) ? 0 : turn, context);
    }

    /** The records are counted from {@link #next} on. */
    void tookOver(long newTurn, long records) {
        begun(newTurn);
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

    long serialFor(byte[] state) {
        if (next != checkpointNumber) {
            checkpointNumber = next;
            moveToSerial(0);
        }
        sentStates.add(TurnCalls.digestOfState(state));
        return serial + 1;
    }

    boolean hasSentSeveralStates() {
        return sentStates.size() > 1;
    }

    /** Says whether the stored checkpoint is one that this run has sent. If so, its next may replace that. */
    boolean recognize(long number, long storedSerial, byte[] state) {
        if (number != checkpointNumber
                || storedSerial != serial + 1
                || !sentStates.contains(TurnCalls.digestOfState(state))) {
            return false;
        }
        moveToSerial(storedSerial);
        return true;
    }

    void checkpointStored() {
        floor = next;
        isStoreInDoubt = false;
        moveToSerial(serial + 1);
    }

    private void moveToSerial(long newSerial) {
        serial = newSerial;
        sentStates.clear();
    }

    void resumeAt(long number, long savedSerial) {
        next = floor = checkpointNumber = number;
        moveToSerial(savedSerial);
        unread.clear();
        doubt = null;
        dropTurn();
    }
}
