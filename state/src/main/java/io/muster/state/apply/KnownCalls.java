package io.muster.state.apply;

import io.muster.objects.values.CommonResults;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.state.compat.OldCalls;
import io.muster.state.compat.OldFingerprints;
import io.muster.state.compat.OldTakes;
import io.muster.state.compat.OldWorkers;
import io.muster.state.core.Replies;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waiter;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.Envelope;
import io.muster.state.records.NamedWorker;
import io.muster.state.records.Refusals;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Recognises and answers the calls that have run before, or might have. It changes nothing that is replicated. */
final class KnownCalls {
    private static final byte[] NOT_YOURS =
            Status.NOT_YOURS.result("the call is new, and its run does not have the turn");

    private final GroupNamespaces namespaces;
    private final ObjectHost host;
    private final OldCalls old;
    private final CallRecord record = new CallRecord();

    KnownCalls(GroupNamespaces namespaces, ObjectHost host) {
        old = new OldCalls(namespaces, host);
        this.namespaces = namespaces;
        this.host = host;
    }

    boolean include(@Nullable Client client, Envelope envelope) {
        return findRecord(client, envelope) != null || refusal(client, envelope) != null;
    }

    /**
     * For a state that may be behind the log. Returns false, having done nothing, for a new call, and for one that differs
     * from its record. That may be a member of a total, which must first come again with its arguments.
     */
    boolean answerIfSure(@Nullable Client client, Envelope envelope, Replies replies) {
        CallView call = envelope.call();
        if (old.include(call) && old.mustBeApplied(client, envelope)) {
            return false;
        }
        Client holder = findRecord(client, envelope);
        // A run may take a miss under turn 0 as proof that it differs from an earlier one.
        boolean isSure = holder == null ? !call.onlyLooksForRecord() : envelope.hasFingerprint(record.fingerprint);
        return isSure && answer(holder, client, envelope, replies);
    }

    private boolean answer(@Nullable Client holder, @Nullable Client client, Envelope envelope, Replies replies) {
        if (holder != null) {
            answerCopy(holder, envelope, replies);
            return true;
        }
        byte[] refusal = refusal(client, envelope);
        if (refusal != null) {
            envelope.answer(refusal, replies);
        }
        return refusal != null;
    }

    /** For a call in the log. Its relay is first told if the client did not know that it was a copy. */
    boolean answerLogged(@Nullable Client client, Envelope envelope, Replies replies) {
        if (!include(client, envelope)) {
            return false;
        }
        if (!envelope.call().isRetry()) {
            replies.repeated(envelope.origin(), envelope.tag());
        }
        return answer(findRecord(client, envelope), client, envelope, replies);
    }

    /** Tells the relays of the members that came as first copies, and hold up a combined call by having run. */
    void reportRepeats(Clients clients, List<Envelope> members, Replies replies) {
        for (Envelope member : members) {
            if (!member.call().isRetry() && include(clients.find(member), member)) {
                replies.repeated(member.origin(), member.tag());
            }
        }
    }

    /** The waiter that the call has become, if it is parked. */
    @Nullable
    Waiter waiterOf(@Nullable Client client, Envelope envelope) {
        boolean parked = findRecord(client, envelope) != null
                && record.form == CallRecord.PARKED
                && envelope.hasFingerprint(record.fingerprint);
        return parked ? findWaiter(envelope, record.value) : null;
    }

    /** The client that has the call's record, which is then in {@link #record}. */
    private @Nullable Client findRecord(@Nullable Client client, Envelope envelope) {
        CallView call = envelope.call();
        if (old.include(call)) {
            return old.findRecord(client, envelope, record);
        }
        if (client != null && client.findRecord(call.sequence(), record) && !record.isVacated()) {
            return client;
        }
        Clients others = call.kind() == CallHeader.NAMED ? withOldWorkers(call) : null;
        Client holder = others == null ? null : OldWorkers.findChosenNumber(others, envelope, record);
        return holder == null || record.isVacated() ? null : holder;
    }

    /** The answer to a call that has no record and must not run, or null if it may. */
    private byte @Nullable [] refusal(@Nullable Client client, Envelope envelope) {
        CallView call = envelope.call();
        if (client != null && client.hasPassed(call)) {
            return OldCalls.gaveFloor(client, call) ? CommonResults.NULL : Refusals.belowFloor(call, client);
        }
        if (call.kind() == CallHeader.NUMBERED && call.turn() < NamedWorker.turnOf(client)) {
            return NOT_YOURS;
        }
        if (call.kind() == CallHeader.GENERATED) {
            boolean mayBeForgotten = call.stamp() < namespaces.clocks.horizon
                    && (client == null || !client.findRecord(call.sequence(), record));
            return mayBeForgotten
                    ? Status.EXPIRED.result(Refusals.describe(call) + " is too old to tell whether it ran")
                    : null;
        }
        return old.include(call) ? old.refusal(client, envelope) : refusalForOldWorker(envelope);
    }

    /** A run with a turn after the first has already had every group look for its old records. */
    private byte @Nullable [] refusalForOldWorker(Envelope envelope) {
        CallView call = envelope.call();
        Clients clients =
                call.kind() == CallHeader.NAMED || call.turn() == NamedWorker.FIRST_TURN ? withOldWorkers(call) : null;
        if (clients == null) {
            return null;
        } else if (call.kind() == CallHeader.NAMED) {
            return OldWorkers.refusalOfChosenNumber(clients, envelope, record);
        }
        return OldWorkers.haveRecordsBeyond(clients, call.client().toArray(), 0)
                ? OldWorkers.refusal(call.client().toString())
                : null;
    }

    private @Nullable Clients withOldWorkers(CallView call) {
        NamespaceState space = namespaces.find(call.namespace());
        return space != null && OldWorkers.mayBeAmong(space.clients) ? space.clients : null;
    }

    /** Answers with the record that was just found, or leaves the copy's address with the wait. */
    private void answerCopy(Client client, Envelope copy, Replies replies) {
        boolean parked = record.form == CallRecord.PARKED;
        Waiter waiter = parked ? findWaiter(copy, record.value) : null;
        CallView call = copy.call();
        boolean isSame = copy.hasFingerprint(record.fingerprint) || OldFingerprints.match(call, record.fingerprint);
        if (!isSame && !parked && !old.include(call) && OldTakes.standsFor(call, record)) {
            record.answer(copy, client.results, new OldTakes(replies));
        } else if (!isSame || (parked && waiter == null)) {
            copy.answer(Refusals.differs(call), replies);
        } else if (waiter != null) {
            waiter.attach(copy.origin(), copy.tag(), replies);
        } else if (LeaseCalls.isRequest(call) && !old.include(call)) {
            record.answer(
                    copy,
                    client.results,
                    new GrantReplay(objectOf(copy), LeaseCalls.isPoll(call), host.rules(), replies));
        } else {
            record.answer(
                    copy, client.results, old.include(call) ? old.repliesOf(client, record, call, replies) : replies);
        }
    }

    private @Nullable Waiter findWaiter(Envelope envelope, long number) {
        StoredObject object = objectOf(envelope);
        return object == null || object.waits == null ? null : object.waits.find(number);
    }

    private @Nullable StoredObject objectOf(Envelope envelope) {
        NamespaceState space = namespaces.find(envelope.call().namespace());
        return Objects.requireNonNull(space).objectOf(envelope.call(), envelope.objectKey());
    }
}
