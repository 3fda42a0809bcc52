package io.muster.node.relay;

import io.muster.node.bulk.HomeWindow;
import io.muster.node.flow.Credits;
import io.muster.protocol.Frames;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * The credits of a node's relays, in units of the node's {@code queuedBytes}: half a unit for small calls, one for bulk,
 * one for the others, and three for calls that wait. Any thread may use it.
 */
public final class RelayBudget {
    private static final int WAITING_UNITS = 3;

    /** About a thousand calls. That still makes full batches, and every other run's call waits behind them in the groups. */
    private static final long DEEP_BYTES = 512 << 10;

    final Company company = new Company();
    final HomeWindow window;
    final Credits bulk;
    final Credits waiting;

    private final int bulkCallBytes;
    private final long unitBytes;
    private final List<RelayShares> relays = new ArrayList<>();

    private final LongAdder heldBackCalls = new LongAdder();
    private final LongAdder refusedCalls = new LongAdder();
    private final AtomicInteger relaysHoldingCalls = new AtomicInteger();

    public RelayBudget(long unitBytes) {
        this.unitBytes = unitBytes;
        bulkCallBytes = Math.clamp(unitBytes, PendingCall.SMALL_BYTES, Frames.BULK_BYTES);
        window = new HomeWindow(unitBytes);
        bulk = window.prompt;
        waiting = new Credits(WAITING_UNITS * unitBytes);
    }

    /** How many calls have ever had to wait for room, or been turned back for lack of it. */
    public long heldBackCalls() {
        return heldBackCalls.sum();
    }

    /** Whether any call is waiting just now to be let into a relay. */
    public boolean holdsCalls() {
        return relaysHoldingCalls.get() > 0;
    }

    /** Of large calls, since the start. */
    public long uploadedBytes() {
        return window.uploadedBytes();
    }

    /** Whether any client is sending a large call. */
    public boolean hasUploads() {
        return window.hasUploads();
    }

    /** How many calls have ever been refused because a node or a namespace was full. */
    public long refusedCalls() {
        return refusedCalls.sum();
    }

    /** Takes note of a group's answer. */
    void count(Status status) {
        if (status == Status.LATER) {
            heldBackCalls.increment();
        } else if (status == Status.FULL || status == Status.NO_ROOM) {
            refusedCalls.increment();
        }
    }

    void addRelaysHoldingCalls(int change) {
        relaysHoldingCalls.addAndGet(change);
    }

    void countHeldBack() {
        heldBackCalls.increment();
    }

    synchronized RelayShares addRelay() {
        relays.add(new RelayShares(bulk, waiting));
        for (RelayShares shares : relays) {
            shares.setOwnUnit(unitBytes / relays.size());
            shares.setDeepLimit(Math.min(unitBytes / 2, DEEP_BYTES) / relays.size());
        }
        return relays.getLast();
    }

    boolean isBulk(int callBytes) {
        return callBytes >= bulkCallBytes;
    }

    /** For the node's own calls, which do not wait their turn. The relay stops reading instead. */
    Share shareBySize(int callBytes) {
        return isBulk(callBytes) ? Share.BULK : Share.COMMON;
    }

    /** From this length on, a call stays in its relay until its primary pulls it. Only the simulator's tiny units lower it. */
    int offeredCallBytes() {
        return Math.clamp(unitBytes / 4, 1, Payload.BULK_BYTES);
    }
}
