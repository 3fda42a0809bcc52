package io.muster.state.compat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.state.core.Arrivals;
import io.muster.state.core.Replies;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.Waiter;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Claimants;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.Envelope;
import io.muster.state.records.Refusals;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How releases up to 0.4.0 recognised, refused and recorded calls: by positions, places and attempts, and with withdrawals.
 * Only their log entries come here.
 */
public final class OldCalls {
    private static final Set<String> TYPES_THAT_LAPSE = Set.of("queue", "semaphore");

    private final GroupNamespaces namespaces;
    private final ObjectChanges host;
    private final Withdrawals withdrawals;
    private final CallRecord scratch = new CallRecord();

    public OldCalls(GroupNamespaces namespaces, ObjectChanges host) {
        this.namespaces = namespaces;
        this.host = host;
        withdrawals = new Withdrawals(namespaces, host);
    }

    public boolean include(CallView call) {
        return !host.rules().hasTurns() || call.isOnlyInOldLogs();
    }

    /** Whether a node made the call to claim a step's identity, and with it the place where the step is first begun. */
    public static boolean claimsPlace(CallView call) {
        return call.place() != 0
                && Claimants.include(call.client().toArray())
                && call.name().toString().startsWith("{" + call.client() + "}");
    }

    /** What the call adds beside its own record. */
    public static long bytesOfLinks(CallView call) {
        return (long) EqualReads.linksOf(call) * Client.BYTES_PER_RECORD;
    }

    /** Where a wait's refusal goes. A run that has joined the wait must hear the same as one that finds its record later. */
    public static Replies repliesOf(Waiter waiter, LogRules rules, Replies replies) {
        CallRecord record = new CallRecord();
        Client client = waiter.client;
        return client != null && client.findRecord(waiter.sequence, record)
                ? marking(client, record, rules, replies)
                : replies;
    }

    /** Where the record's result goes. */
    public Replies repliesOf(Client holder, CallRecord record, CallView copy, Replies replies) {
        return LeaseReplay.of(copy, marking(holder, record, host.rules(), replies));
    }

    private static Replies marking(Client client, CallRecord record, LogRules rules, Replies replies) {
        boolean isOld = client instanceof PositionalClient && PositionalClient.isOld(record) && rules.marksRecords();
        return isOld ? new OldRefusals(replies) : replies;
    }

    /** Ends the wait, if any, that a withdrawal takes back. Returns whether that has also answered the withdrawal. */
    public boolean withdraw(NamespaceState space, @Nullable Waiter waiter, Envelope withdrawal, Replies replies) {
        CallView call = withdrawal.call();
        if (call.asksToLapse() && host.rules().lapsesWaitsOnRequest()) {
            if (waiter != null
                    && (TYPES_THAT_LAPSE.contains(call.type().toString()) || BuiltInMethods.isDeployed(call))) {
                withdrawals.lapseWith(space, waiter, replies);
            } else {
                withdrawal.answer(Withdrawals.LAPSED, replies);
            }
            return true;
        }
        // An arrival may count for good, so its withdrawal only joins the wait.
        if (waiter != null && !Arrivals.include(call)) {
            withdrawals.withdraw(space, waiter, call, replies);
        }
        return false;
    }

    /** The client that has the call's record, which is then copied out. A positional call gets its record's number here. */
    public @Nullable Client findRecord(@Nullable Client client, Envelope envelope, CallRecord found) {
        if (envelope.call().kind() == CallHeader.POSITIONAL) {
            envelope.renumber(PositionNumbers.numberOf(envelope.call(), envelope.fingerprint()));
        }
        if (client != null && client.findRecord(envelope.sequence(), found) && !isVacated(client, found, envelope)) {
            return client;
        }
        if (client instanceof PositionalClient && EqualReads.find(client, envelope, found)) {
            return client;
        }
        Clients others = clientsOfOtherKinds(envelope.call());
        Client holder = others == null ? null : SharedNumbers.findRecord(others, envelope, found);
        return holder == null || isVacated(holder, found, envelope) ? null : holder;
    }

    private static boolean isVacated(Client holder, CallRecord record, Envelope envelope) {
        return Withdrawals.isVacatedFor(holder, record, envelope.call()) && envelope.hasFingerprint(record.fingerprint);
    }

    /** Whether the call is a copy of the checkpoint that gave its client's floor, and so has succeeded. */
    public static boolean gaveFloor(Client client, CallView call) {
        return client instanceof PositionalClient positional && positional.hasFloorOnlyFrom(call);
    }

    /** The answer to a call that has no record, is not below its floor and must not run; or null if it may. */
    public byte @Nullable [] refusal(@Nullable Client found, Envelope envelope) {
        CallView call = envelope.call();
        PositionalClient client = found instanceof PositionalClient positional ? positional : null;
        if (client != null && client.wentPast(call.floor())) {
            return Status.EXPIRED.result(
                    Refusals.describe(call) + " follows a checkpoint that another run went past without "
                            + "saving it: every run must save its checkpoints at the same places");
        }
        if (client != null && host.rules().marksRecords() && PositionNumbers.liesInOldGap(client, envelope, scratch)) {
            return Status.EXPIRED.result(Refusals.describe(call) + " may have been made under another number, after a "
                    + "chain broke before the cluster was upgraded: start the work again in a new namespace");
        }
        if (client != null && client.isFencedAgainst(call)) {
            return Fences.turnBack(client, namespaces.clocks.now);
        }
        if (host.rules().marksRecords() && PositionalClient.hasLostItsFence(client, call)) {
            return Status.CONFLICT.result(
                    "another run of client '" + call.client() + "' went on while this checkpoint was being saved");
        }
        Clients others = clientsOfOtherKinds(call);
        return others == null ? null : SharedNumbers.refusal(others, envelope, scratch);
    }

    private @Nullable Clients clientsOfOtherKinds(CallView call) {
        NamespaceState space = SharedNumbers.concern(call) ? namespaces.find(call.namespace()) : null;
        return space == null ? null : space.clients;
    }

    /** Whether only applying the call can answer it: a fence ages with the log, and marking a record changes it. */
    public boolean mustBeApplied(@Nullable Client client, Envelope envelope) {
        Client holder = findRecord(client, envelope, scratch);
        return holder == null
                ? client instanceof PositionalClient positional && positional.isFencedAgainst(envelope.call())
                : isUnmarkedRead(holder, envelope);
    }

    /** A copy has been answered, which may show a record of release 0.3.0 or earlier to be of a read. */
    public void onRepeated(@Nullable Client client, Envelope envelope) {
        if (client instanceof PositionalClient positional
                && host.rules().marksRecords()
                && isUnmarkedRead(findRecord(client, envelope, scratch), envelope)) {
            namespaces.snapshots.beforeChange(envelope.call().namespace(), client);
            positional.markAsRead(scratch);
        }
    }

    private boolean isUnmarkedRead(@Nullable Client holder, Envelope envelope) {
        CallView call = envelope.call();
        return holder instanceof PositionalClient
                && scratch.mark == 0
                && call.kind() == CallHeader.POSITIONAL
                && !call.isChange()
                && envelope.hasFingerprint(scratch.fingerprint);
    }

    /** As {@link Clients#create}. */
    public static Client createClient(Clients clients, CallView call) {
        if (call.kind() != CallHeader.POSITIONAL) {
            return clients.create(call);
        }
        Client client = new PositionalClient(call.client().toArray(), clients.results);
        clients.add(client);
        clients.heardFrom(client, call);
        return client;
    }

    /** As {@link Client#addRecord}. */
    public void addRecord(Client client, Envelope envelope, CallRecord record) {
        CallView call = envelope.call();
        LogRules rules = host.rules();
        if (call.hasAttempt() && rules.keepsReplacedWithdrawals() && client.findRecord(record.sequence, scratch)) {
            Withdrawals.beforeReplacing(client, scratch);
        }
        if (call.kind() == CallHeader.POSITIONAL && rules.marksRecords()) {
            record.mark = call.isChange() ? PositionalClient.CHANGE : PositionalClient.READ;
        }
        client.addRecord(record);
        if (call.hasPriorSteps()) {
            EqualReads.link(client, envelope, scratch);
        }
        if (client instanceof PositionalClient positional
                && (!call.isWithdrawal() || !rules.tellsWithdrawalsFromChanges())) {
            positional.ran(call);
        }
    }
}
