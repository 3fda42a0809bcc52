package io.muster.node.combine;

import io.muster.node.wire.CombinedView;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.node.wire.FleetShare;
import io.muster.objects.core.Partial;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A combined call that may still take members. A node's relays all add to the same ones, so that a key's total leaves
 * the node once; hence the lock, which is held for one addition.
 */
public final class OpenCall {
    /** Totals grow, as when calls of merge-all have different keys. This is room for the largest total of longs. */
    private static final long FULL_BYTES = Limits.MODEST_PAYLOAD_BYTES + (1 << 20);

    private static final int FIRST_MEMBERS_BYTES = 256;

    final Target target;
    final long openedAt;

    private final int slot;
    private final CombineWindow window;

    /** Whether that window ends it, and does not only count its bytes. */
    private final boolean timed;

    private @Nullable Contents contents;
    private long heldBytes;
    private long costNanos;
    private volatile boolean sealed;
    private volatile boolean settled;
    private volatile boolean resent;

    private record Contents(Partial total, ByteWriter senders, EnvelopeWriter members) {}

    /** It has this partial result and no members, until {@link #addMember} or {@link #addParts} says whose it is. */
    OpenCall(Target target, int slot, Partial total, CombineWindow window, boolean timed, long now) {
        this.target = target;
        this.slot = slot;
        this.window = window;
        this.timed = timed;
        openedAt = now;
        contents = new Contents(total, new ByteWriter(0), new EnvelopeWriter(FIRST_MEMBERS_BYTES));
    }

    /** Whether its group has dealt with it, or its relay has given it up. Until then, members need not ask. */
    public boolean isSettled() {
        return settled;
    }

    public void settle() {
        settled = true;
    }

    public boolean wasResent() {
        return resent;
    }

    public void noteResent() {
        resent = true;
    }

    public FleetShare share() {
        return target.route instanceof Cohort cohort ? cohort.share() : FleetShare.NONE;
    }

    public int slot() {
        return slot;
    }

    boolean isSealed() {
        return sealed;
    }

    /** Takes a client's call. Returns false, having changed nothing, if it is sealed or full, or they do not go together. */
    synchronized boolean absorb(Partial part, EnvelopeWriter.Call member, int maxMembers) {
        boolean absorbed = absorb(part, maxMembers);
        if (absorbed) {
            addMember(member);
        }
        return absorbed;
    }

    /** The same for another combined call. */
    synchronized boolean absorb(Partial part, CombinedView parts, int maxMembers) {
        boolean absorbed = absorb(part, maxMembers);
        if (absorbed) {
            addParts(parts);
        }
        return absorbed;
    }

    synchronized void addMember(EnvelopeWriter.Call member) {
        Contents to = Objects.requireNonNull(contents);
        to.total().retain(); // The call lies in its relay's read buffer.
        to.members().add(member);
        reweigh(to);
    }

    synchronized void addParts(CombinedView parts) {
        Contents to = Objects.requireNonNull(contents);
        ByteReader senders = parts.senders();
        to.senders().raw(senders.array(), senders.position(), senders.remaining());
        to.members().addRun(parts.members());
        reweigh(to);
    }

    /** True for one caller, who must then {@link #take} it. */
    synchronized boolean seal() {
        boolean first = !sealed;
        sealed = true;
        return first;
    }

    /** Adds the sender, as the relay that takes it does. */
    public synchronized void sendFrom(int origin, long tag) {
        Objects.requireNonNull(contents).senders().i32(origin).i64(tag);
    }

    /** About what {@link #take} writes. */
    public synchronized int bytes() {
        return Math.toIntExact(heldBytes);
    }

    /** Writes it as a {@link CombinedView}, and lets go of its contents. */
    public synchronized void take(ByteWriter out) {
        Contents taken = Objects.requireNonNull(contents);
        contents = null;
        ByteWriter members = taken.members().bytes();
        CombinedView.begin(out, window.roundTripNanos() / 1000, taken.senders(), members.size())
                .raw(members.array(), 0, members.size());
        taken.total().writeTo(out);
        window.hold(-heldBytes, -costNanos);
    }

    private boolean absorb(Partial part, int maxMembers) {
        return contents != null
                && !sealed
                && contents.total().members() + part.members() <= maxMembers
                && hasRoomToAdd(contents.total(), part)
                && contents.total().absorb(part);
    }

    /** A sum may take twice its parts, as the calls' own credits allow for. One that takes more must find room first. */
    private boolean hasRoomToAdd(Partial total, Partial part) {
        long own = total.bytes();
        long offered = part.bytes();
        if (Math.max(own, offered) > FULL_BYTES) {
            return false;
        }
        long growth = total.growthOnAbsorbing(part);
        return own + offered + growth <= 2 * FULL_BYTES && (growth <= own + offered || window.hasRoomFor(growth));
    }

    private void reweigh(Contents now) {
        long totalBytes = now.total().bytes();
        long bytes = totalBytes + now.members().bytes().array().length;
        long cost = timed ? CombineWindow.mostCostNanos(totalBytes) : 0;
        window.hold(bytes - heldBytes, cost - costNanos);
        costNanos = cost;
        heldBytes = bytes;
    }
}
