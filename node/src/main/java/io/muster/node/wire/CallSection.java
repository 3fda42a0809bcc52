package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A run of {@link Envelopes} of one kind for one group, as it goes from a relay to a primary. Its bytes must not change.
 *
 * @param rest if there is any, the run is an offer: the start of one bulk call, which stays at its home until it is pulled
 * @param endorsement for reads, a follower that has seen them, which may spare the primary a round of asking
 */
public record CallSection(
        int group,
        Envelopes.Kind kind,
        @Nullable Rest rest,
        byte[] bytes,
        int offset,
        int length,
        @Nullable Endorsement endorsement) {
    /** From this length on, a call may be refused for its size, by an entry that holds only its offer. */
    public static final int REFUSABLE_BYTES = 1 << 20;

    /** So that a method which needs no room finds more arguments in such an entry than it takes. */
    private static final int REFUSABLE_ARGUMENT_BYTES = 4 * Limits.MAX_NAME_BYTES;

    /** Enough for the numbers that name a restore's batch. */
    private static final int OFFERED_ARGUMENT_BYTES = 32;

    private static final byte[] OFFER_NOTED = Status.LATER.result("the call is in a line that moves");

    /** What an offer leaves out, and whether the whole call can only free room. */
    public record Rest(int bytes, boolean onlyFrees) {}

    /** A node that still followed the term's primary after the reads had been made. */
    public record Endorsement(int node, long term) {}

    public CallSection(int group, Envelopes.Kind kind, @Nullable Rest rest, byte[] bytes, int offset, int length) {
        this(group, kind, rest, bytes, offset, length, null);
    }

    public CallSection(int group, Envelopes.Kind kind, byte[] bytes, int offset, int length) {
        this(group, kind, null, bytes, offset, length);
    }

    public static CallSection read(ByteReader in) {
        int group = in.natural();
        Envelopes.Kind kind = Envelopes.Kind.read(in);
        Rest rest = in.bool() ? new Rest(in.natural(), in.bool()) : null;
        Endorsement endorsement = kind.isRead() && in.bool() ? new Endorsement(in.natural(), in.varint()) : null;
        int length = in.count();
        return new CallSection(group, kind, rest, in.array(), in.skip(length), length, endorsement);
    }

    /** How much of the call its offer leaves out. */
    public static int restOf(CallView call, int callLength) {
        boolean isRefusable = Envelopes.HEADER_BYTES + callLength >= REFUSABLE_BYTES;
        return Math.max(0, call.argumentsLength() - (isRefusable ? REFUSABLE_ARGUMENT_BYTES : OFFERED_ARGUMENT_BYTES));
    }

    /** A primary's answer to an offer that it has already, and is getting to. */
    public static byte[] offerNoted() {
        return OFFER_NOTED.clone();
    }

    public static boolean isOfferNoted(byte[] reply, int offset, int length) {
        return Arrays.equals(reply, offset, offset + length, OFFER_NOTED, 0, OFFER_NOTED.length);
    }

    public CallSection seenBy(Endorsement follower) {
        return new CallSection(group, kind, rest, bytes, offset, length, follower);
    }

    public boolean isOffer() {
        return rest != null;
    }

    public boolean onlyFrees() {
        return rest != null && rest.onlyFrees;
    }

    public int wholeLength() {
        return length + (rest == null ? 0 : rest.bytes);
    }

    /** What decides its lane. Probes take that of the totals that they leave out, or they would have them sent twice. */
    public int laneBytes() {
        return kind == Envelopes.Kind.COMBINED && rest != null ? Integer.MAX_VALUE : length;
    }

    /** A reader that is at the first call. */
    public Envelopes first() {
        Envelopes run = new Envelopes().wrap(bytes, offset, length);
        if (!run.next()) {
            throw new MalformedException("a run of calls is empty");
        }
        return run;
    }

    /** The calls between these places in the array. */
    public CallSection slice(int from, int to) {
        return new CallSection(group, kind, from == to ? null : rest, bytes, from, to - from);
    }

    /** The same calls, fit to be kept for long. */
    public CallSection compact() {
        ByteReader kept = Payload.of(bytes, offset, length).compact().reader();
        return new CallSection(group, kind, rest, kept.array(), kept.position(), length);
    }

    public int count() {
        if (kind == Envelopes.Kind.COMBINED) {
            return 1;
        }
        int count = 0;
        for (Envelopes calls = new Envelopes().wrap(bytes, offset, length); calls.next(); ) {
            count++;
        }
        return count;
    }

    /** What comes before the length and the envelopes. */
    public ByteWriter writeAddress(ByteWriter out) {
        out.varint(group).varint(kind.code()).bool(rest != null);
        if (rest != null) {
            out.varint(rest.bytes).bool(rest.onlyFrees);
        }
        if (kind.isRead()) {
            out.bool(endorsement != null);
        }
        return endorsement == null ? out : out.varint(endorsement.node).varint(endorsement.term);
    }
}
