package io.muster.state.apply;

import io.muster.objects.values.CommonResults;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.state.compat.Format4Lessor;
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
import io.muster.state.records.EqualReads;
import io.muster.state.records.PositionNumbers;
import io.muster.state.records.Refusals;
import io.muster.state.records.SharedNumbers;
import io.muster.state.records.Worker;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Recognises and answers the calls that have run before, or might have. It changes nothing that is replicated. */
final class KnownCalls {
    private static final byte[] NOT_YOURS =
            Status.NOT_YOURS.result("the call is new, and its run does not have the turn");

    private final GroupNamespaces namespaces;
    private final ObjectHost host;
    private final CallRecord record = new CallRecord();

    KnownCalls(GroupNamespaces namespaces, ObjectHost host) {
        this.host = host;
        this.namespaces = namespaces;
    }

    boolean include(@Nullable Client client, Envelope envelope) {
        return findRecord(client, envelope) != null || refusal(client, envelope) != null;
    }

    /**
     * Returns false, having done nothing, for a new call, for a read whose record is yet to be marked, and for a call that
     * differs from its record. That may be a member of a total, which must first come again with its arguments.
     */
    boolean answerIfSure(@Nullable Client client, Envelope envelope, Replies replies) {
        Client holder = findRecord(client, envelope);
        // A fence's age is told by the group's clock, which moves only with the log.
        boolean isFenced = client != null && client.isFencedAgainst(envelope.call());
        // A run takes a miss under turn 0 as proof that it differs, and this state may be behind the log.
        boolean onlyLooks = envelope.call().onlyLooksForRecord();
        return (holder == null ? !isFenced && !onlyLooks : envelope.hasFingerprint(record.fingerprint))
                && !isUnmarkedRead(holder, envelope)
                && answer(holder, client, envelope, replies);
    }

    /** The record that the call repeats, if that shows a record of release 0.3.0 or earlier to be of a read. It is reused. */
    @Nullable
    CallRecord unmarkedReadOf(Client client, Envelope envelope) {
        return isUnmarkedRead(findRecord(client, envelope), envelope) ? record : null;
    }

    private boolean isUnmarkedRead(@Nullable Client holder, Envelope envelope) {
        CallView call = envelope.call();
        return holder != null
                && holder.isPositional()
                && record.mark == 0
                && call.kind() == CallHeader.POSITIONAL
                && !call.isChange()
                && envelope.hasFingerprint(record.fingerprint);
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
        if (client != null && client.findRecord(envelope.sequence(), record) && !isVacatedBy(client, envelope)) {
            return client;
        }
        if (client != null && client.isPositional() && EqualReads.find(client, envelope, record)) {
            return client;
        }
        Clients others = clientsOfOtherKinds(envelope.call());
        Client holder = others == null ? null : SharedNumbers.findRecord(others, envelope, record);
        return holder == null || isVacatedBy(holder, envelope) ? null : holder;
    }

    /** Whether the record that was just found says that this call was withdrawn, and may run afresh. */
    private boolean isVacatedBy(Client holder, Envelope envelope) {
        return Withdrawals.isVacatedFor(holder, record, envelope.call()) && envelope.hasFingerprint(record.fingerprint);
    }

    /** The answer to a call that has no record and must not run, or null if it may. */
    private byte @Nullable [] refusal(@Nullable Client client, Envelope envelope) {
        CallView call = envelope.call();
        if (client != null && client.hasPassed(call)) {
            return client.hasFloorOnlyFrom(call) ? CommonResults.NULL : Refusals.belowFloor(call, client);
        }
        if (call.kind() == CallHeader.NUMBERED) {
            return call.turn() < Worker.turnOf(client) ? NOT_YOURS : refusalOfOldWorker(call);
        }
        if (call.kind() == CallHeader.GENERATED
                && call.stamp() < namespaces.clocks.horizon
                && (client == null || !client.findRecord(envelope.sequence(), record))) {
            return Status.EXPIRED.result(Refusals.describe(call) + " is too old to tell whether it ran");
        }
        if (client != null && client.wentPast(call.floor())) {
            return Status.EXPIRED.result(
                    Refusals.describe(call) + " follows a checkpoint that another run went past without "
                            + "saving it: every run must save its checkpoints at the same places");
        }
        if (client != null && host.rules().marksRecords() && PositionNumbers.liesInOldGap(client, envelope, record)) {
            return Status.EXPIRED.result(Refusals.describe(call) + " may have been made under another number, after a "
                    + "chain broke before the cluster was upgraded: start the work again in a new namespace");
        }
        if (client != null && client.isFencedAgainst(call)) {
            return Fences.turnBack(client, namespaces.clocks.now);
        }
        if (host.rules().marksRecords() && Client.hasLostItsFence(client, call)) {
            return Status.CONFLICT.result(
                    "another run of client '" + call.client() + "' went on while this checkpoint was being saved");
        }
        Clients others = clientsOfOtherKinds(call);
        return others == null ? null : SharedNumbers.refusal(others, envelope, record);
    }

    /** A run with any later turn has had every group look for such records. */
    private byte @Nullable [] refusalOfOldWorker(CallView call) {
        NamespaceState space = call.turn() == Worker.FIRST_TURN ? namespaces.find(call.namespace()) : null;
        return space != null
                        && OldWorkers.mayBeAmong(space.clients)
                        && OldWorkers.haveRecordsBeyond(
                                space.clients, call.client().toArray(), 0)
                ? OldWorkers.refusal(call.client().toString())
                : null;
    }

    private @Nullable Clients clientsOfOtherKinds(CallView call) {
        NamespaceState space = SharedNumbers.concern(call) ? namespaces.find(call.namespace()) : null;
        return space == null ? null : space.clients;
    }

    /** Answers with the record that was just found, or leaves the copy's address with the wait. */
    private void answerCopy(Client client, Envelope copy, Replies replies) {
        boolean parked = record.form == CallRecord.PARKED;
        Waiter waiter = parked ? findWaiter(copy, record.value) : null;
        if (!copy.hasFingerprint(record.fingerprint) || (parked && waiter == null)) {
            copy.answer(Refusals.differs(copy.call()), replies);
        } else if (waiter != null) {
            waiter.attach(copy.origin(), copy.tag(), replies);
        } else if (LeaseCalls.isRequest(copy.call()) && !Format4Lessor.isOfOldClients(copy.call())) {
            record.answer(copy, client.results, new GrantReplay(objectOf(copy), replies));
        } else {
            boolean isOld =
                    client.isPositional() && record.isOld() && host.rules().marksRecords();
            record.answer(
                    copy, client.results, LeaseReplay.of(copy.call(), isOld ? new OldRefusals(replies) : replies));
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
