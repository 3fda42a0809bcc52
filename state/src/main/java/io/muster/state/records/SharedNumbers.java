package io.muster.state.records;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Position;
import io.muster.protocol.Status;
import io.muster.state.core.Slots;
import org.jspecify.annotations.Nullable;

/**
 * One name can have records of three kinds: by position, under numbers that its user chose, and from protocol version
 * 1. This finds a call that has no record of its own kind among the others, or refuses one that might be there.
 */
public final class SharedNumbers {
    private SharedNumbers() {}

    /** Whether the call may meet a record of another kind. */
    public static boolean concern(CallView call) {
        return call.kind() == CallHeader.POSITIONAL || call.kind() == CallHeader.NAMED;
    }

    /**
     * A rerun's first call goes where its first run's did, and so meets the old records. One that resumed from an old
     * checkpoint says so itself, by a floor with an ordinal.
     */
    public static boolean isRerunOfVersion1(Clients clients, CallView call) {
        return call.kind() == CallHeader.POSITIONAL
                && oldNumber(call) > 0
                && (call.floor() > 1 || oldClient(clients, call) != null);
    }

    /** The client that has the call's record, which is then copied out. */
    public static @Nullable Client findRecord(Clients clients, Envelope envelope, CallRecord found) {
        CallView call = envelope.call();
        Client old = oldClient(clients, call);
        if (old != null
                && old.findRecord(oldNumber(call), found)
                && (call.kind() == CallHeader.NAMED || found.fingerprint == envelope.fingerprint())) {
            return old;
        }
        if (call.kind() == CallHeader.NAMED) {
            Client program = clients.find(CallHeader.POSITIONAL, call);
            // Only if all its changes were to this object does a number tell the count.
            return program != null
                            && hasChange(program, call, program.stamp, found)
                            && hasChange(program, call, call.sequence(), found)
                    ? program
                    : null;
        }
        Client chosen = call.kind() == CallHeader.POSITIONAL ? clients.find(CallHeader.NAMED, call) : null;
        return chosen != null
                        && call.position().isChange()
                        && chosen.findRecord(call.sequence(), found)
                        && found.slot == Slots.ofKey(envelope.objectKey())
                ? chosen
                : null;
    }

    /** Why a call that has no record of any kind must not run, or null if it may. */
    public static byte @Nullable [] refusal(Clients clients, Envelope envelope, CallRecord scratch) {
        CallView call = envelope.call();
        Client old = oldClient(clients, call);
        if (old != null && oldNumber(call) < old.floor()) {
            return Refusals.belowFloor(call, old);
        }
        if (old != null && call.kind() == CallHeader.POSITIONAL && mayHaveRun(old, envelope, scratch)) {
            return Status.EXPIRED.result(Refusals.describe(call) + " may have been made under another number before "
                    + "the cluster was upgraded: start the work again in a new namespace");
        }
        Client program = call.kind() == CallHeader.NAMED ? clients.find(CallHeader.POSITIONAL, call) : null;
        if (program == null) {
            return null;
        }
        if (call.sequence() < program.floor()) {
            return Refusals.belowFloor(call, program);
        }
        return call.sequence() <= program.stamp && hasChange(program, call, program.floor(), scratch)
                ? Status.EXPIRED.result(Refusals.describe(call) + " has a number that the client's program has used")
                : null;
    }

    private static @Nullable Client oldClient(Clients clients, CallView call) {
        return oldNumber(call) > 0 ? clients.find(CallHeader.NAMED_V1, call) : null;
    }

    private static long oldNumber(CallView call) {
        return switch (call.kind()) {
            case CallHeader.NAMED -> call.sequence();
            case CallHeader.POSITIONAL -> call.position().ordinal();
            default -> 0;
        };
    }

    /** Looks for the change to the call's object that would have this number if no other object had been changed. */
    private static boolean hasChange(Client program, CallView call, long sequence, CallRecord found) {
        return program.findRecord(
                PositionNumbers.numberOfChange(call, program.floor(), sequence - program.floor() + 1), found);
    }

    /**
     * Old numbers counted reads, so a rerun that skips or adds one looks for its changes in the wrong place. A change is
     * new if its object has had fewer calls than that, or if none of them was equal to it, in its place or later.
     */
    private static boolean mayHaveRun(Client old, Envelope envelope, CallRecord record) {
        Position position = envelope.call().position();
        if (!position.isChange()) {
            return false;
        }
        long calls = 0;
        boolean suspect = false;
        long[] cells = old.copyRecords();
        for (int at = 0; at < cells.length; at += CallRecord.CELLS) {
            record.readFrom(cells, at);
            if (record.slot == Slots.ofKey(envelope.objectKey()) && record.sequence >= position.floor()) {
                calls++;
                suspect |= record.fingerprint == envelope.fingerprint() || record.sequence >= position.ordinal();
            }
        }
        return suspect && position.count() <= calls;
    }
}
