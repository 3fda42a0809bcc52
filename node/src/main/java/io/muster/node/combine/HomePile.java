package io.muster.node.combine;

import io.muster.node.pile.Pile;
import io.muster.node.pile.PileMemory;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.node.wire.PileNotice.Parties;
import io.muster.node.wire.PileNotice.RoundKey;
import io.muster.objects.core.Partial;
import io.muster.objects.core.RoundPart;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Payload;
import io.muster.state.core.Slots;
import io.muster.state.records.CombinedMembers;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A pile of a node's own clients' calls, with their headers. All the node's relays add to the same ones, so that a key's
 * total leaves the node once. Its lock is held for a whole addition, so the node thread seldom takes it.
 */
public final class HomePile {
    private static final long BOOKKEEPING_BYTES = 512;
    private static final long MOST_PATIENCE_MILLIS = 10_000;

    /** A wait limit runs only once its call is logged, so the call is held for no more than this part of it. */
    private static final int LIMIT_PARTS = 16;

    /** Its primary plans by the size that was offered, so new keys may make a pile only so many times that, or this part of the memory. */
    private static final int MOST_GROWTH = 3;

    private static final int SLIGHT_PARTS = 32;

    final Kin kin;
    final long id;
    final int slot;
    final int targetHash;
    final int label;
    final long openedAt;
    final boolean hasOneLayout;

    private final long mostBytes;
    private final int origin;
    private final PileMemory memory;
    private final Pile sum;
    private final @Nullable RoundKey round;
    private final int roundSize;
    private final int termsHash;

    /** Its own lock, which also guards the patience. */
    private final BitSet parties = new BitSet(0);

    private long patienceMillis = MOST_PATIENCE_MILLIS;
    private EnvelopeWriter members = new EnvelopeWriter(0);
    private long bytesBesideSum;
    private long weighedSumBytes;
    private int weighedMemberBytes;

    /** Set once it is closed. It is empty once the pile is settled, or has been added to another. */
    private volatile @Nullable Payload envelope;

    private volatile long bytes;
    private volatile boolean isAlone;
    private volatile boolean settled;
    private volatile boolean resent;
    private volatile @Nullable HomePile addedTo;

    /** Whether the node thread has yet to look at a change. */
    volatile boolean isNews;

    /** Whether a member's client has gone. */
    volatile boolean hasOrphan;

    /** The calls that share a pile. Copies are kept from first copies, since one may run elsewhere at any moment. */
    record Kin(Target target, @Nullable Cohort cohort, boolean areCopies) {}

    /** It is empty until the call is added. */
    HomePile(Kin kin, int origin, long id, CallView call, Partial partial, PileMemory memory, long now) {
        this.kin = kin;
        this.origin = origin;
        this.id = id;
        this.memory = memory;
        long objectKey = Slots.keyOf(call);
        slot = Slots.ofKey(objectKey);
        targetHash = kin.target.portableHash();
        label = Operation.labelOf(
                new ByteReader(call.bytes(), call.operationOffset(), call.end() - call.operationOffset()));
        openedAt = now;
        hasOneLayout = partial.hasOneLayout();
        mostBytes =
                Math.clamp(MOST_GROWTH * partial.bytes(), memory.limitBytes() / SLIGHT_PARTS, memory.limitBytes() / 2);
        sum = new Pile(memory);
        round = partial instanceof RoundPart part ? new RoundKey(call.namespace(), objectKey, part.round()) : null;
        roundSize = partial instanceof RoundPart part ? part.parties() : 0;
        termsHash = partial instanceof RoundPart part ? part.terms().toString().hashCode() : 0;
    }

    /** Whether its group has dealt with it, or its node has given it up. Until then, members need not ask. */
    public boolean isSettled() {
        HomePile other = addedTo;
        return other == null ? settled : other.isSettled();
    }

    public boolean wasResent() {
        HomePile other = addedTo;
        return other == null ? resent : other.wasResent();
    }

    void noteResent() {
        resent = true;
    }

    boolean isClosed() {
        return envelope != null;
    }

    /** Whether its one call is too long to be added to others. */
    boolean isAlone() {
        return isAlone;
    }

    /** Unlike {@link #isSettled}, it does not wait for a pile that it has been added to. */
    boolean hasEnded() {
        return settled;
    }

    boolean isAddedToAnother() {
        return addedTo != null;
    }

    boolean isOfRound() {
        return round != null;
    }

    /** About how long its combined call is. */
    long bytes() {
        return bytes;
    }

    @Nullable
    Parties parties(boolean isHurried, boolean asksIfNew) {
        synchronized (parties) {
            return round == null
                    ? null
                    : new Parties(
                            round,
                            roundSize,
                            termsHash,
                            (BitSet) parties.clone(),
                            isHurried ? 0 : patienceMillis,
                            asksIfNew);
        }
    }

    /** Returns false, having changed nothing, if it is closed or full, or they do not go together. */
    synchronized boolean add(CallView call, Partial partial, EnvelopeWriter.Call member, boolean mayBeHeld) {
        if (isClosed() || wouldOutgrow(partial) || !sum.tryAdd(partial, CombinedMembers.MAX, false)) {
            return false;
        }
        members.add(member);
        if (partial instanceof RoundPart part) {
            long limit = call.waitLimitMillis() == CallHeader.NO_WAIT_LIMIT ? Long.MAX_VALUE : call.waitLimitMillis();
            synchronized (parties) {
                parties.set(part.party(0));
                patienceMillis = Math.min(patienceMillis, mayBeHeld && part.waits() ? limit / LIMIT_PARTS : 0);
            }
        }
        if (sum.bytes() != weighedSumBytes || members.bytes().array().length != weighedMemberBytes) {
            reweigh();
        }
        return true;
    }

    /** Takes its only member, whose arguments are copied once, straight into its envelope. */
    synchronized void closeWithOnly(Partial partial, EnvelopeWriter.Call member) {
        isAlone = true;
        sum.borrow(partial);
        members.add(member);
        if (partial instanceof RoundPart part) {
            synchronized (parties) {
                parties.set(part.party(0));
            }
        }
        close();
    }

    private boolean wouldOutgrow(Partial more) {
        return !hasOneLayout
                && sum.members() > 0
                && sum.bytes() + more.bytes() > mostBytes
                && sum.bytes() + sum.growthOnAdding(more) > mostBytes;
    }

    /** Moves its members and their sum to another open pile of the same target, or returns false. */
    boolean addTo(HomePile other) {
        synchronized (id < other.id ? this : other) {
            synchronized (id < other.id ? other : this) {
                if (other == this
                        || isClosed()
                        || other.isClosed()
                        || sum.members() + other.sum.members() > CombinedMembers.MAX
                        || (!hasOneLayout && sum.bytes() + other.sum.bytes() > other.mostBytes)
                        || !other.sum.takeOver(sum)) {
                    return false;
                }
                ByteWriter run = members.bytes();
                other.members.addRun(new ByteReader(run.array(), 0, run.size()));
                synchronized (other.parties) {
                    other.parties.or(parties);
                    other.patienceMillis = Math.min(other.patienceMillis, patienceMillis);
                }
                other.reweigh();
                addedTo = other;
                free();
                return true;
            }
        }
    }

    /** Takes no more members. Gives its combined call's envelope, which it keeps until it is settled. */
    synchronized Payload close() {
        Payload closed = envelope;
        return closed != null ? closed : keep(encode(sum));
    }

    /** Closes it, and writes its envelope. The writer's bytes must not change again. */
    synchronized void closeInto(ByteWriter out) {
        Payload closed = envelope;
        if (closed != null) {
            closed.writeTo(out);
        } else {
            keep(CombinedCalls.encode(out, targetHash, senders(), members.bytes(), sum));
        }
    }

    /** An envelope that asks for its members' records. */
    synchronized Payload probe() {
        return encode(null);
    }

    synchronized void settle() {
        settled = true;
        free();
    }

    private Payload encode(@Nullable Pile total) {
        return CombinedCalls.encode(targetHash, senders(), members.bytes(), total);
    }

    private ByteWriter senders() {
        return new ByteWriter(CombinedView.SENDER_BYTES).i32(origin).i64(id);
    }

    private Payload keep(Payload closed) {
        envelope = closed;
        sum.free();
        reweigh();
        return closed;
    }

    private void free() {
        envelope = Payload.EMPTY;
        members = new EnvelopeWriter(0);
        sum.free();
        memory.hold(-bytesBesideSum);
        bytesBesideSum = 0;
    }

    private void reweigh() {
        Payload closed = envelope;
        int memberBytes = members.bytes().size();
        long beside = BOOKKEEPING_BYTES + members.bytes().array().length + (closed == null ? 0 : closed.length());
        memory.hold(beside - bytesBesideSum);
        bytesBesideSum = beside;
        weighedSumBytes = sum.bytes();
        weighedMemberBytes = members.bytes().array().length;
        bytes = closed == null ? sum.likelyEncodedBytes() + memberBytes : closed.length();
    }
}
