package io.muster.state;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Recognises and answers the calls that have run before, or might have. It changes nothing that is replicated. */
final class KnownCalls {
    private final Namespaces namespaces;
    private final CallRecord record = new CallRecord();

    KnownCalls(Namespaces namespaces) {
        this.namespaces = namespaces;
    }

    boolean include(@Nullable Client client, CallView call) {
        return (client != null && (call.sequence() < client.floor() || client.findRecord(call.sequence(), record)))
                || (call.kind() == CallHeader.GENERATED && call.stamp() < namespaces.clocks.horizon);
    }

    /** Returns false, having done nothing, for a new call. */
    boolean answer(@Nullable Client client, Envelope envelope, Replies replies) {
        CallView call = envelope.call();
        if (!include(client, call)) {
            return false;
        }
        if (client != null && client.findRecord(call.sequence(), record)) {
            answerCopy(client, envelope, replies);
        } else if (client != null && call.sequence() < client.floor()) {
            Status status = client.isGenerated() ? Status.EXPIRED : Status.SUPERSEDED;
            envelope.answer(status.result(describe(call) + " is below its floor of " + client.floor()), replies);
        } else {
            envelope.answer(Status.EXPIRED.result(describe(call) + " is too old to tell whether it ran"), replies);
        }
        return true;
    }

    static String describe(CallView call) {
        return switch (call.kind()) {
            case CallHeader.STEP -> "step '" + call.step() + "' of client '" + call.client() + "'";
            case CallHeader.NAMED -> "call " + call.sequence() + " of client '" + call.client() + "'";
            default -> "this client's call " + call.sequence();
        };
    }

    /** Answers with the record that was just found, or leaves the copy's address with the wait. */
    private void answerCopy(Client client, Envelope copy, Replies replies) {
        boolean parked = record.form == CallRecord.PARKED;
        Waiter waiter = parked ? findWaiter(copy, record.value) : null;
        if (record.fingerprint != copy.fingerprint() || (parked && waiter == null)) {
            copy.answer(Status.CONFLICT.result(describe(copy.call()) + " was already a different call"), replies);
        } else if (waiter != null) {
            waiter.attach(copy.origin(), copy.tag(), replies);
        } else {
            record.answer(copy, client.results, replies);
        }
    }

    private @Nullable Waiter findWaiter(Envelope envelope, long number) {
        Namespace space = Objects.requireNonNull(namespaces.find(envelope.call().namespace()));
        StoredObject object = space.objectOf(envelope.call(), envelope.objectKey());
        return object == null || object.waits == null ? null : object.waits.find(number);
    }
}
