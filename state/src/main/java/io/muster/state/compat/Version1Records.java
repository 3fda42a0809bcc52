package io.muster.state.compat;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Position;
import io.muster.protocol.Status;
import io.muster.state.core.Slots;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.Envelope;
import io.muster.state.records.Refusals;
import org.jspecify.annotations.Nullable;

/**
 * The records of named clients of version 1. They can be fetched by number, and their programs are refused. Version 2
 * let such a program go on until a call was in doubt, and its logs are replayed as they ran.
 */
final class Version1Records {
    private Version1Records() {}

    /**
     * A rerun's first call goes where its first run's did, and so meets the old records. One that resumed from an old
     * checkpoint says so itself, by a floor of 0.
     */
    static boolean isRerun(Clients clients, CallView call) {
        return call.kind() == CallHeader.POSITIONAL
                && !call.isOfEarlierVersion()
                && (call.floor() == 0 || (call.floor() == 1 && clients.find(CallHeader.NAMED_V1, call) != null));
    }

    static @Nullable Client find(Clients clients, Envelope envelope, CallRecord found) {
        CallView call = envelope.call();
        Client old = oldClient(clients, call);
        return old != null
                        && old.findRecord(oldNumber(call), found)
                        && (call.kind() == CallHeader.NAMED || found.fingerprint == envelope.fingerprint())
                ? old
                : null;
    }

    static byte @Nullable [] refusal(Clients clients, Envelope envelope, CallRecord scratch) {
        CallView call = envelope.call();
        if (isRerun(clients, call)) {
            return Status.EXPIRED.result("client '" + call.client() + "' began its work under release 0.1.0, which "
                    + "numbered calls in another way: start the work again in a new namespace");
        }
        Client old = oldClient(clients, call);
        if (old != null && oldNumber(call) < old.floor()) {
            return Refusals.belowFloor(call, old);
        }
        return old != null && call.kind() == CallHeader.POSITIONAL && mayHaveRun(old, envelope, scratch)
                ? Status.EXPIRED.result(Refusals.describe(call) + " may have been made under another number before "
                        + "the cluster was upgraded: start the work again in a new namespace")
                : null;
    }

    private static @Nullable Client oldClient(Clients clients, CallView call) {
        return oldNumber(call) > 0 ? clients.find(CallHeader.NAMED_V1, call) : null;
    }

    private static long oldNumber(CallView call) {
        return call.kind() == CallHeader.NAMED ? call.sequence() : call.ordinal();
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
                suspect |= record.fingerprint == envelope.fingerprint()
                        || record.sequence >= envelope.call().ordinal();
            }
        }
        return suspect && position.count() <= calls;
    }
}
