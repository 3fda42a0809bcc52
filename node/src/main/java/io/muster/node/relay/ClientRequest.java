package io.muster.node.relay;

import io.muster.node.combine.Cohort;
import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Frames;
import io.muster.protocol.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The calls that came in one frame: a chain, or a lone call, which is a chain of one. It has the bytes of those that have not begun,
 * and the results that wait for the last. It is kept short, since thousands take turns and each is out of the cache by its next.
 */
final class ClientRequest extends Charged {
    /** The place of a call that runs beside no other. */
    static final int ALONE = -1;

    private static final int CHAIN_BOOKKEEPING_BYTES = 192;
    private static final byte[] NO_CALLS = {};

    final Session session;
    final long id;
    final boolean isChain;

    /** That of its latest call. */
    long namespace;

    /** How many calls of its current stage have yet to end. */
    int callsLeft;

    /** What it pays for in that stage: its rows of {@link CallSheet}s, and perhaps a long result. */
    int stageBytes;

    /** The first call of that stage that found no room, and begins when the others have ended; or 0. */
    int nextPlace;

    boolean hasFailed;
    boolean hasEnded;

    ReplyWriter.@Nullable Held held;
    boolean holdsLong;

    /** The heap that the short ones take. */
    int heldBytes;

    /** Whether its worker has been counted back into its last cohort. */
    boolean countedBack;

    /** While it is at an arrival, the cohort that it will be released with. */
    @Nullable
    Cohort waitsWith;

    private byte[] bytes;
    private int offset;
    private int end;

    /** Whether the bytes are still the caller's, who will use them again. */
    private boolean borrowed;

    private boolean isInMidStage;
    private boolean cutShort;

    /** An array that is not {@code owned} is read in place until {@link #keep}. */
    ClientRequest(Session session, long id, boolean isChain, byte[] bytes, int offset, int length, boolean owned) {
        super(Share.COMMON);
        this.session = session;
        this.id = id;
        this.isChain = isChain;
        this.bytes = bytes;
        this.offset = offset;
        end = offset + length;
        borrowed = !owned;
    }

    /** A chain's lengths have been checked. A call that is most of the array takes that with it, so a large one is not copied. */
    PendingCall takeNext(int place, Share shareOfCall) {
        int length = nextLength();
        isInMidStage = nextRunsBesideAnother();
        int start = isChain ? offset + Integer.BYTES : offset;
        offset = start + length;
        boolean takesArray = !borrowed && (!isChain || length > bytes.length / 2);
        return new PendingCall(this, place, shareOfCall, bytes, start, length, takesArray);
    }

    int nextLength() {
        return isChain ? LittleEndian.getInt(bytes, offset) & ~Frames.BESIDE_NEXT : length();
    }

    boolean nextRunsBesideAnother() {
        return isChain && (LittleEndian.getInt(bytes, offset) & Frames.BESIDE_NEXT) != 0;
    }

    /** Whether its later calls were dropped for lack of room, so that the client must send them again. */
    boolean isCutShort() {
        return cutShort;
    }

    /** Whether its client expects more of it, if this stage succeeds. */
    boolean goesOn() {
        return offset < end || cutShort;
    }

    /** Whether many bytes wait for the call that was taken last. */
    boolean holdsUpMuch() {
        return !isSmall() && !isInMidStage;
    }

    boolean isAbandoned() {
        return hasEnded || session.isClosed();
    }

    /** Loads what lies so many pointers away, of all that its last reply will use. The result means nothing. */
    long touch(int depth) {
        ReplyWriter.Held earlier = held;
        for (int i = 0; i < depth && earlier != null; i++) {
            earlier = earlier.before();
        }
        return session.touch(depth) + (earlier == null ? 0 : earlier.place());
    }

    int length() {
        return end - offset;
    }

    /** The calls that have not begun. */
    ByteReader rest() {
        return new ByteReader(bytes, offset, length());
    }

    /** Leaves a borrowed array. It also lets go of begun calls, unless they are so little of it that a long chain would be copied again and again. */
    void keep() {
        if (borrowed || offset == end) {
            keepRest();
        } else if (length() < bytes.length / 2) {
            trim();
        }
    }

    void dropLaterCalls() {
        cutShort |= offset < end;
        end = offset;
        keepRest();
    }

    @Override
    void trim() {
        if (bytes.length - length() > SLACK_BYTES) {
            keepRest();
        }
    }

    private void keepRest() {
        bytes = offset == end ? NO_CALLS : Arrays.copyOfRange(bytes, offset, end);
        borrowed = false;
        offset = 0;
        end = bytes.length;
    }

    /** A lone call's own weight covers its request. */
    @Override
    int weight() {
        int kept = borrowed ? length() : bytes.length;
        return stageBytes + (isChain ? CHAIN_BOOKKEEPING_BYTES + heldBytes + (int) Footprint.ofArray(kept) : 0);
    }

    @Override
    boolean isSmall() {
        return length() < SMALL_BYTES;
    }
}
