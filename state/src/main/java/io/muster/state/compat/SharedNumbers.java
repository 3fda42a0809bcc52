package io.muster.state.compat;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.state.core.Slots;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.Envelope;
import io.muster.state.records.Refusals;
import org.jspecify.annotations.Nullable;

/**
 * One name can have records of three kinds: by position, under numbers that its user chose, and from protocol version
 * 1. This finds a call that has no record of its own kind among the others, or refuses one that might be there.
 */
final class SharedNumbers {
    private SharedNumbers() {}

    /** Whether the call may meet a record of another kind. */
    static boolean concern(CallView call) {
        return call.kind() == CallHeader.POSITIONAL || call.kind() == CallHeader.NAMED;
    }

    /** The client that has the call's record, which is then copied out. */
    static @Nullable Client findRecord(Clients clients, Envelope envelope, CallRecord found) {
        CallView call = envelope.call();
        Client old = Version1Records.find(clients, envelope, found);
        if (old != null || Version1Records.isRerun(clients, call)) {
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
    static byte @Nullable [] refusal(Clients clients, Envelope envelope, CallRecord scratch) {
        CallView call = envelope.call();
        byte[] refusal = Version1Records.refusal(clients, envelope, scratch);
        if (refusal != null) {
            return refusal;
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

    /** Looks for the change to the call's object that would have this number if no other object had been changed. */
    private static boolean hasChange(Client program, CallView call, long sequence, CallRecord found) {
        return program.findRecord(
                PositionNumbers.numberOfChange(call, program.floor(), sequence - program.floor() + 1), found);
    }
}
