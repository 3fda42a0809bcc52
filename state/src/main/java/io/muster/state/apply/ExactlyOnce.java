package io.muster.state.apply;

import io.muster.objects.core.LiveObject;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import io.muster.state.api.GroupState.Combined;
import io.muster.state.compat.OldCalls;
import io.muster.state.compat.Withdrawals;
import io.muster.state.core.QuotaSteps;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waiter;
import io.muster.state.records.CallList;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.CombinedMembers;
import io.muster.state.records.Envelope;
import io.muster.state.records.Refusals;
import io.muster.state.records.ResultPool;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The one place that decides whether a client's call runs, alone or combined with others, and records how it ended. */
final class ExactlyOnce {
    /** A client is kept until cluster time has passed its stamp. A restart of every node can set that time back. */
    private static final long MOST_MILLIS_AHEAD = 24 * 60 * 60 * 1000;

    private static final byte[] AWAITS_ROOM = Status.LATER.result("the replicas have yet to set room aside");
    private static final byte[] NO_RECORD = Status.WITHDRAWN.result("");
    private static final byte[] NEVER_FITS = Status.FULL.result("a node's heap could never hold it");

    private final GroupNamespaces namespaces;
    private final ObjectHost host;
    private final Dispatcher dispatcher;
    private final OldCalls old;
    private final HotSampler sampler;
    private final KnownCalls known;
    private final CallRecord record = new CallRecord();
    private final Prefetcher prefetcher = new Prefetcher();

    ExactlyOnce(Dispatcher dispatcher, HotSampler sampler) {
        this.dispatcher = dispatcher;
        this.sampler = sampler;
        namespaces = dispatcher.namespaces;
        host = dispatcher.host;
        old = new OldCalls(namespaces, host);
        known = new KnownCalls(namespaces, host);
    }

    void apply(Envelope envelope, boolean full, Replies replies) {
        NamespaceState space = namespaces.change(envelope.call().namespace());
        apply(space, space.clients.find(envelope), envelope, null, null, full, replies);
    }

    /**
     * Applies a list's members from this one on, whose operation the group serves, and looks that up once for them all. Returns
     * the place of the first that must be applied by itself.
     */
    int applyAlike(CallList calls, int from, boolean full, Replies replies) {
        Envelope first = calls.moveTo(from);
        long namespace = first.call().namespace();
        Dispatcher.Callee callee = dispatcher.calleeOf(first);
        if (callee == null) {
            return from;
        }
        NamespaceState space = namespaces.change(namespace);
        ListedClients clients = new ListedClients(calls, space.clients, prefetcher);
        host.offerCallers(most -> clients.countAlike(most, this::isNew));
        int place = from;
        for (; place < calls.size(); place = clients.next()) {
            Envelope member = calls.moveTo(place);
            CallView call = member.call();
            if (call.namespace() != namespace
                    || call.kind() == CallHeader.UNRECORDED
                    || call.isWithdrawal()
                    || old.include(call)) {
                break;
            }
            apply(space, clients.take(place, member), member, callee, clients, full, replies);
            sampler.count(namespace, callee.object, clients.next() - place - 1);
        }
        host.offerCallers(null);
        return place;
    }

    private void apply(
            NamespaceState space,
            @Nullable Client client,
            Envelope envelope,
            Dispatcher.@Nullable Callee callee,
            @Nullable ListedClients list,
            boolean full,
            Replies replies) {
        CallView call = envelope.call();
        Clients clients = space.clients;
        if (answersWithoutRunning(space, client, envelope, replies)) {
            return;
        }
        if (client != null) {
            clients.heardFrom(client, call);
            if (BuiltInMethods.isReceipt(call) && host.rules().freesResultsBesideWaits()) {
                freeReceivedResults(client, envelope);
            }
        }
        boolean ran = runs(space, client, envelope, callee, full, replies);
        int callers = host.callersTaken();
        if (!ran) {
            byte[] refusal = turnAway(space, envelope, full, replies);
            if (Status.of(refusal[0]) != Status.FULL) {
                envelope.answer(refusal, replies);
                if (client != null) {
                    client.trim();
                    clients.table.reweigh(client.key, client);
                }
                return;
            }
            host.complete(refusal);
        } else if (call.kind() != CallHeader.GENERATED && host.hasLostLease()) {
            host.account.cancel(); // Its client gets another lease, and makes the call again.
            host.answer(envelope, replies);
            if (client != null) {
                clients.table.reweigh(client.key, client);
            }
            return;
        } else if (OldCalls.claimsPlace(call)) {
            host.complete(call.place());
        }
        if (callers > 1 && client != null && list != null) {
            finishCrowd(space, envelope, list, callers, replies);
            clients.table.reweigh(client.key, client);
        } else {
            finish(space, client == null ? create(clients, call) : client, envelope, replies);
        }
        host.releaseResult();
    }

    /** It comes before any check of room, as the floor does. The numbers end at the first argument that is none. */
    private void freeReceivedResults(Client client, Envelope receipt) {
        ByteReader in = receipt.call().arguments();
        try {
            while (in.hasMore() && in.u8() == Values.LONG) {
                client.freeResult(in.signed(), Slots.ofKey(receipt.objectKey()), record);
            }
        } catch (MalformedException _) {
            // Nobody reads a receipt's answer.
        }
    }

    /** Answers a repeat, or a call that may not run now, and says whether it has. */
    private boolean answersWithoutRunning(
            NamespaceState space, @Nullable Client client, Envelope envelope, Replies replies) {
        CallView call = envelope.call();
        if (call.isWithdrawal()
                && old.include(call)
                && old.withdraw(space, known.waiterOf(client, envelope), envelope, replies)) {
            return true;
        }
        Waiter resumed = host.rules().heedsLimitsOfCopies() ? resumedWaiter(client, envelope) : null;
        if (resumed != null) {
            host.extendLimit(space, resumed, call);
        }
        Waiter overdue = host.rules().heedsLimitsOfCopies() ? overdueWaiter(client, envelope) : null;
        if (known.answerLogged(client, envelope, replies)) {
            if (old.include(call)) {
                old.onRepeated(client, envelope);
            }
            if (overdue != null) {
                host.ring(space, overdue, replies);
            }
            return true;
        }
        if (call.isWithdrawal() && call.kind() != CallHeader.GENERATED && !call.hasAttempt()) {
            envelope.answer(NO_RECORD, replies); // Its home has no room for the call, and only asked for its record.
            return true;
        }
        if (isStampedFarAhead(call)) {
            envelope.answer(Status.EXPIRED.result(Refusals.describe(call) + " is stamped over a day ahead"), replies);
            return true;
        }
        if (host.hasSpentLegacyBudget()) {
            envelope.answer(Status.LATER.result("the calls before this one took much memory"), replies);
            return true;
        }
        return false;
    }

    /** Gives up a call that found no room, tells its object if that is for good, and returns its answer. */
    private byte[] turnAway(NamespaceState space, Envelope envelope, boolean full, Replies replies) {
        CallView call = envelope.call();
        byte[] refusal = refusalForWantOfRoom(space, call);
        if (!host.account.wasPutOff()) {
            space.clients.onShortOfRoom();
        }
        boolean hopeless = Status.of(refusal[0]) == Status.NO_ROOM && couldNeverJoinItsRound(space, envelope);
        host.account.cancel();
        if (hopeless) {
            dispatcher.reportRefusal(space, call, envelope.objectKey(), full, NEVER_FITS, replies);
        } else if (Status.of(refusal[0]) == Status.FULL) {
            dispatcher.reportRefusal(space, call, envelope.objectKey(), full || space.overQuota, refusal, replies);
        }
        return refusal;
    }

    /** For the system's own calls, which are safe to repeat. */
    void applyUnrecorded(Envelope envelope, Replies replies) {
        NamespaceState space = namespaces.change(envelope.call().namespace());
        dispatcher.apply(space, envelope.call(), envelope.objectKey(), false, replies);
        finish(space, null, envelope, replies);
    }

    boolean answerRetry(Envelope envelope, Replies replies) {
        NamespaceState space = namespaces.find(envelope.call().namespace());
        Client client = space == null ? null : space.clients.find(envelope);
        return overdueWaiter(client, envelope) == null
                && resumedWaiter(client, envelope) == null
                && known.answerIfSure(client, envelope, replies);
    }

    /** A copy that has no time left ends its wait, whatever limit the first copy had. */
    private @Nullable Waiter overdueWaiter(@Nullable Client client, Envelope envelope) {
        return envelope.call().waitLimitMillis() == 0 ? known.waiterOf(client, envelope) : null;
    }

    private @Nullable Waiter resumedWaiter(@Nullable Client client, Envelope envelope) {
        return envelope.call().extendsLimit() ? known.waiterOf(client, envelope) : null;
    }

    Combined applyCombined(CallList members, ByteReader total, boolean full, Replies replies) {
        if (!members.mayBeCombined()) {
            return Combined.REFUSED;
        }
        NamespaceState space = namespaces.change(members.moveTo(0).call().namespace());
        ListedClients clients = new ListedClients(members, space.clients, prefetcher);
        if (!areAllNew(space, members, clients)) {
            known.reportRepeats(space.clients, members, replies);
            return Combined.NOT_NEW;
        }

        Envelope first = members.moveTo(0);
        host.account.begin(first.call(), space.overQuota, members.size() * Client.bytesOfRecord(first.call(), true));
        host.account.standFor(members.size(), total.remaining());
        host.combineNext(total, members.size());
        boolean ran = dispatcher.apply(space, first.call(), first.objectKey(), full || space.overQuota, replies);
        if (host.endCombined() && ran && !host.hasFailed()) {
            recordMembers(space, members, clients, replies);
            host.releaseResult();
            return Combined.RAN;
        }
        // A total would come again with the same floors, so its members go back to their clients.
        boolean putOff = host.account.wasPutOff() && !host.account.isHeldByFloor();
        host.account.cancel();
        return putOff ? Combined.PUT_OFF : Combined.REFUSED;
    }

    boolean applyFold(CallList members, boolean full, Replies replies) {
        Envelope total = members.getFirst();
        if (total.call().method().toString().equals("merge") && !host.hasSpentLegacyBudget()) {
            NamespaceState space = namespaces.change(total.call().namespace());
            ListedClients clients = new ListedClients(members, space.clients, prefetcher);
            if (areAllNew(space, members, clients)
                    && runs(space, null, total, null, full, replies)
                    && !host.hasFailed()) {
                recordMembers(space, members, clients, replies);
                return true;
            }
            host.account.cancel();
        }
        return false;
    }

    private void recordMembers(NamespaceState space, CallList members, ListedClients clients, Replies replies) {
        Envelope total = members.moveTo(0);
        StoredObject map = Objects.requireNonNull(space.objectOf(total.call(), total.objectKey()));
        for (int place = 0; place < members.size(); place = clients.next()) {
            Envelope member = memberAt(members, place);
            int callers = old.include(member.call()) ? 0 : clients.takeCrowdOfTotal(place);
            if (callers > 0) {
                finishCrowd(space, member, clients, callers, replies);
                continue;
            }
            Client client = clients.take(place, member);
            if (client == null) {
                client = create(space.clients, member.call());
            } else {
                space.clients.heardFrom(client, member.call());
            }
            finish(space, client, member, replies);
        }
        sampler.count(space.generation, map, members.size() - 1);
    }

    private Client create(Clients clients, CallView call) {
        return old.include(call) ? OldCalls.createClient(clients, call) : clients.create(call);
    }

    /** Whether each member would run if they came one by one, in any order. */
    private boolean areAllNew(NamespaceState space, CallList members, ListedClients clients) {
        long objectKey = members.moveTo(0).objectKey();
        boolean mayBeOld = false;
        for (int place = 0; place < members.size(); place++) {
            if (!members.isLikeLast(place)) {
                Envelope member = members.moveTo(place);
                mayBeOld |= old.include(member.call());
                if (!member.isRecordedAt(space.generation, objectKey)) {
                    return false;
                }
            }
        }
        if (!mayBeOld && clients.areAllNewByRows()) {
            return true;
        }
        for (int place = 0; place < members.size(); place++) {
            Envelope member = memberAt(members, place);
            if (!isNew(clients.find(place, member), member)) {
                return false;
            }
        }
        return CombinedMembers.areIndependent(members);
    }

    private boolean isNew(@Nullable Client client, Envelope call) {
        return !isStampedFarAhead(call.call()) && !known.include(client, call);
    }

    /** An old call's envelope keeps the number that was found for its record. */
    private Envelope memberAt(CallList members, int place) {
        Envelope member = members.moveTo(place);
        return old.include(member.call()) ? members.get(place) : member;
    }

    private boolean isStampedFarAhead(CallView call) {
        return call.stamp() - namespaces.clocks.clusterTime > MOST_MILLIS_AHEAD;
    }

    /** Returns false, having done nothing, if there is no room for the call. */
    private boolean runs(
            NamespaceState space,
            @Nullable Client client,
            Envelope envelope,
            Dispatcher.@Nullable Callee callee,
            boolean full,
            Replies replies) {
        CallView call = envelope.call();
        host.account.begin(
                call, space.overQuota, Client.bytesOfRecord(call, client == null) + OldCalls.bytesOfLinks(call));
        if (call.isWithdrawal()) {
            if (!host.account.admitWithdrawal(call)) {
                return false;
            }
            host.complete(Withdrawals.resultOf(call)); // Recorded, in case an earlier copy is still on its way.
            return true;
        }
        // A confirm may be only a question, which leaves no record. If it is more, the account refuses it.
        if (host.account.isStoppedByQuota() && !LeaseCalls.isNamedConfirm(call)) {
            return false;
        }
        if (host.rules().hasFormat2Tasks() && TaskCalls.onlyBringsFloorInFormat2(call)) {
            host.complete(CommonResults.NULL);
            return true;
        }
        return callee == null
                ? dispatcher.apply(space, call, envelope.objectKey(), full || space.overQuota, replies)
                : dispatcher.applyMethod(space, call, envelope.objectKey(), callee, full || space.overQuota, replies);
    }

    /** A named party may try again, and others wait for that, unless no room that could be made would do. */
    private boolean couldNeverJoinItsRound(NamespaceState space, Envelope envelope) {
        CallView call = envelope.call();
        StoredObject object = space.objectOf(call, envelope.objectKey());
        ByteReader arguments = call.arguments();
        return host.account.couldNeverFitBeside(
                object != null && object.live instanceof LiveObject.Collective collective
                        ? collective.bytesOfRound(arguments)
                        : 0);
    }

    /** Only {@link Status#FULL} is recorded, or every rerun of a named worker would meet the same refusal for ever. */
    private byte[] refusalForWantOfRoom(NamespaceState space, CallView call) {
        if (host.account.wasPutOff()) {
            return host.account.isHeldByFloor() ? LowFloor.ANSWER : AWAITS_ROOM;
        }
        String payersLack = host.account.cause();
        if (payersLack != null) {
            return Status.NO_ROOM.result(payersLack);
        }
        String cause = space.overQuota ? QuotaSteps.CAUSE : "a node is short of memory or disk";
        String message = cause + ", so '" + call.method() + "' may not add data";
        return call.kind() == CallHeader.GENERATED
                ? Status.FULL.result(message)
                : Status.NO_ROOM.result(message + " (a named client's results are kept until its next checkpoint)");
    }

    /** Records how the call ended, if it has a client, and answers it or leaves it waiting. */
    private void finish(NamespaceState space, @Nullable Client client, Envelope envelope, Replies replies) {
        CallView call = envelope.call();
        Waiter waiter = host.ending() == ObjectHost.Ending.PARKED ? host.addWaiter(client, envelope) : null;
        if (client != null) {
            fillRecord(client.results, envelope, waiter == null ? 0 : waiter.number);
            if (old.include(call)) {
                old.addRecord(client, envelope, record);
            } else {
                client.addRecord(record);
            }
            space.clients.table.reweigh(client.key, client);
        }
        host.account.settle();
        if (waiter == null) {
            host.answer(envelope, replies);
            return;
        }
        waiter.attach(envelope.origin(), envelope.tag(), replies);
        if (call.waitLimitMillis() == 0
                || (waiter.waits.object.live instanceof LiveObject.Deferring && TaskCalls.isWriteOfFormat2(call))) {
            host.ring(space, waiter, replies);
        }
    }

    /** The same for a list's member and those after it, for which its method has stood. */
    private void finishCrowd(NamespaceState space, Envelope first, ListedClients list, int size, Replies replies) {
        fillRecord(space.clients.results, first, host.nextWaiter());
        host.account.settle();
        host.answerOrPark(list.recordAlike(size, record, host.resultsOfCallers()), first.call(), replies);
    }

    private void fillRecord(ResultPool results, Envelope envelope, long waiter) {
        record.sequence = envelope.sequence();
        record.fingerprint = envelope.fingerprint();
        record.slot = Slots.ofKey(envelope.objectKey());
        record.mark = 0;
        if (host.ending() == ObjectHost.Ending.PARKED) {
            record.set(CallRecord.PARKED, waiter);
        } else if (host.ending() == ObjectHost.Ending.LONG) {
            record.set(CallRecord.LONG, host.value());
        } else if (host.grantNumber() != 0) {
            record.set(CallRecord.LONG, host.grantNumber());
        } else {
            record.setResult(host.result(), results);
            host.budget.onRecorded(host.result(), record.fingerprint);
            if (record.form == CallRecord.SHARED && results.get(record.value).holders == 1) {
                host.account.addResult(host.result().length);
            }
        }
    }
}
