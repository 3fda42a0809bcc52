package io.muster.state;

import static io.muster.protocol.Invariants.invariant;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A group's state, and the one place that decides whether a call runs. */
final class Group implements GroupState {
    /** The work of one advance, in alarms: enough for a full barrier's wait limits in a millisecond or two. */
    private static final int WORK_PER_ADVANCE = 8192;

    private static final int WORK_PER_REVIEW = 4;
    private static final long ANSWERED = -1;

    /** A client is kept until cluster time has passed its stamp. A restart of every node can set that time back. */
    private static final long MOST_MILLIS_AHEAD = 24 * 60 * 60 * 1000;

    private final int start;
    private int end;
    private final Types types;
    private final Namespaces namespaces;
    private final Clocks clocks;
    private final ObjectHost host;
    private final Dispatcher dispatcher;
    private final OwnCalls ownCalls;
    private final Gate gate;
    private final HotSampler sampler = new HotSampler();
    private final CallRecord record = new CallRecord();
    private final Prefetcher prefetcher = new Prefetcher();

    Group(int start, int end, Types types, Namespaces namespaces, Gate gate) {
        invariant(0 <= start && start < end && end <= Slots.DIRECTORY + 1, "a group owns some slots", start, end);
        this.start = start;
        this.end = end;
        this.types = types;
        this.namespaces = namespaces;
        this.gate = gate;
        clocks = namespaces.clocks;
        host = new ObjectHost(clocks, namespaces.images);
        ownCalls = new OwnCalls(types, namespaces, host);
        dispatcher = new Dispatcher(types, namespaces.images, host, sampler, ownCalls);
    }

    @Override
    public void apply(CallView call, int origin, long tag, boolean full, Replies replies) {
        if (call.isRead()) {
            read(call, origin, tag, replies);
            return;
        }
        long key = admit(call, origin, tag, replies);
        if (key == ANSWERED) {
            return;
        }
        if (RangeMethods.handles(call)) {
            host.letGo();
            replies.send(origin, tag, rangeMethods(key).apply(call, full, replies));
        } else if (call.kind() != CallHeader.UNRECORDED) {
            applyOnce(call, key, origin, tag, full, replies);
        } else if (call.isSystem()) {
            Namespace space = namespaces.change(call.namespace());
            dispatcher.apply(space, call, key, false, replies);
            finish(space, null, call, origin, tag, replies);
        } else {
            replies.send(origin, tag, Status.BAD_ARGUMENT.result(Dispatcher.needsIdentity(call)));
        }
    }

    @Override
    public void prefetch(CallView[] calls, int count) {
        Namespace space = namespaces.find(calls[0].namespace());
        if (space != null) {
            prefetcher.fetch(space, calls, count);
        }
    }

    @Override
    public void read(CallView call, int origin, long tag, Replies replies) {
        long key = admit(call, origin, tag, replies);
        if (key == ANSWERED) {
            return;
        }
        if (RangeMethods.handles(call)) {
            replies.send(origin, tag, rangeMethods(key).read(call));
        } else {
            dispatcher.read(namespaces.find(call.namespace()), call, key);
            sendEnding(origin, tag, replies);
        }
    }

    @Override
    public boolean answerRetry(CallView call, int origin, long tag, Replies replies) {
        if (call.kind() == CallHeader.UNRECORDED || RangeMethods.handles(call)) {
            return false;
        }
        if (admit(call, origin, tag, replies) == ANSWERED) {
            return true;
        }
        Namespace space = namespaces.find(call.namespace());
        Client client = space == null ? null : space.clients.find(call);
        return answerKnown(client, call, fingerprint(call), origin, tag, replies);
    }

    private RangeMethods rangeMethods(long key) {
        PieceLoader loader = new PieceLoader(start, end, types, namespaces, host);
        return new RangeMethods(
                namespaces, Slots.ofKey(key), end, new OperatorMethods(types.deployments, ownCalls, gate, loader));
    }

    /** Returns the object's key, or refuses a call that is not for this group or whose namespace takes none. */
    private long admit(CallView call, int origin, long tag, Replies replies) {
        byte[] refusal;
        try {
            long key = Slots.keyOf(call);
            int slot = Slots.ofKey(key);
            if (slot < start || slot >= end) {
                refusal = Status.WRONG_GROUP.result("group " + start + " ends at slot " + end + ", not owning " + slot);
            } else {
                refusal = RangeMethods.handles(call) ? null : namespaces.refusal(call.namespace());
            }
            if (refusal == null && gate.isClosed()) {
                refusal = gate.refusal(call);
            }
            if (refusal == null) {
                return key;
            }
        } catch (MalformedException e) {
            refusal = Status.BAD_ARGUMENT.result(String.valueOf(e.getMessage()));
        }
        replies.send(origin, tag, refusal);
        return ANSWERED;
    }

    private void applyOnce(CallView call, long key, int origin, long tag, boolean full, Replies replies) {
        Namespace space = namespaces.change(call.namespace());
        Clients clients = space.clients;
        Client client = clients.find(call);
        long fingerprint = fingerprint(call);
        if (answerKnown(client, call, fingerprint, origin, tag, replies)) {
            return;
        }
        if (call.stamp() - clocks.clusterTime > MOST_MILLIS_AHEAD) {
            replies.send(origin, tag, Status.EXPIRED.result(describe(call) + " is stamped over a day ahead"));
            return;
        }
        if (host.budget.isSpent()) {
            replies.send(origin, tag, Status.LATER.result("the calls before this one took much memory"));
            return;
        }
        if (client != null) {
            clients.heardFrom(client, call);
        }
        if (!dispatcher.apply(space, call, key, full, replies)) {
            String why = "a node is short of memory or disk, so '" + call.method() + "' may not add data";
            if (call.kind() != CallHeader.GENERATED) {
                // Not recorded, or every rerun of the worker would meet the same refusal for ever.
                replies.send(origin, tag, Status.NO_ROOM.result(why));
                if (client != null) {
                    clients.table.reweigh(client.key, client);
                }
                return;
            }
            host.complete(Status.FULL.result(why));
        }
        record.sequence = call.sequence();
        record.fingerprint = fingerprint;
        record.slot = Slots.ofKey(key);
        finish(space, client == null ? clients.create(call) : client, call, origin, tag, replies);
    }

    /** Answers a call that has run before, or might have. It changes nothing that is replicated. */
    private boolean answerKnown(
            @Nullable Client client, CallView call, long fingerprint, int origin, long tag, Replies replies) {
        boolean generated = call.kind() == CallHeader.GENERATED;
        if (client != null && client.records.find(call.sequence(), record)) {
            if (record.fingerprint == fingerprint) {
                record.answer(origin, tag, replies);
            } else {
                replies.send(origin, tag, Status.CONFLICT.result(describe(call) + " was already a different call"));
            }
            record.reference = null;
        } else if (client != null && call.sequence() < client.floor) {
            Status status = generated ? Status.EXPIRED : Status.SUPERSEDED;
            replies.send(origin, tag, status.result(describe(call) + " is below its floor of " + client.floor));
        } else if (generated && call.stamp() < clocks.horizon) {
            replies.send(origin, tag, Status.EXPIRED.result(describe(call) + " is too old to tell whether it ran"));
        } else {
            return false;
        }
        return true;
    }

    /** Records how the call ended, if it has a client, and answers it or leaves it waiting. */
    private void finish(
            Namespace space, @Nullable Client client, CallView call, int origin, long tag, Replies replies) {
        Waiter waiter = host.ending() == ObjectHost.Ending.PARKED ? host.addWaiter(client, call) : null;
        if (client != null) {
            if (waiter != null) {
                record.set(CallRecord.PARKED, 0, waiter);
            } else if (host.ending() == ObjectHost.Ending.LONG) {
                record.set(CallRecord.LONG, host.value(), null);
            } else {
                record.setResult(host.result(), space.clients.results);
                host.budget.onRecorded(host.result(), record.fingerprint);
            }
            client.records.add(record);
            record.reference = null;
            space.clients.table.reweigh(client.key, client);
        }
        if (waiter == null) {
            sendEnding(origin, tag, replies);
            return;
        }
        waiter.attach(origin, tag, replies);
        if (call.waitLimitMillis() == 0) {
            host.ring(space, waiter, replies);
        }
    }

    private void sendEnding(int origin, long tag, Replies replies) {
        if (host.ending() == ObjectHost.Ending.LONG) {
            replies.send(origin, tag, host.value());
        } else {
            replies.send(origin, tag, host.result());
        }
    }

    private static long fingerprint(CallView call) {
        return Hashes.of(call.bytes(), call.operationOffset(), call.end() - call.operationOffset());
    }

    private static String describe(CallView call) {
        return switch (call.kind()) {
            case CallHeader.STEP -> "step '" + call.step() + "' of client '" + call.client() + "'";
            case CallHeader.NAMED -> "call " + call.sequence() + " of client '" + call.client() + "'";
            default -> "this client's call " + call.sequence();
        };
    }

    @Override
    public void advance(long elapsedMillis, long clusterTime, Replies replies) {
        host.budget.renew();
        clocks.advance(elapsedMillis, clusterTime);
        if (!gate.opensBy(clocks.now)) {
            return;
        }
        for (int work = 0; work < WORK_PER_ADVANCE; ) {
            Namespace due = namespaces.nextDue();
            if (due == null || due.scheduledAt > clocks.now) {
                return;
            }
            Namespace space = namespaces.change(due.generation);
            long dueAt = due.scheduledAt;
            while (work < WORK_PER_ADVANCE && space.dueAt() == dueAt) {
                Alarm alarm = space.room.earliest();
                if (alarm != null && alarm.time == dueAt) {
                    host.ring(space, alarm, replies);
                    work++;
                } else {
                    space.clients.reviewNext();
                    work += WORK_PER_REVIEW;
                }
            }
        }
    }

    @Override
    public long millisUntilDue() {
        if (gate.isClosed()) {
            return gate.millisUntilDue(clocks.now);
        }
        Namespace due = namespaces.nextDue();
        return due == null ? Long.MAX_VALUE : Math.max(0, due.scheduledAt - clocks.now);
    }

    @Override
    public byte @Nullable [] proposeRounds(long term) {
        return ownCalls.propose(gate.isClosed() ? 0 : term);
    }

    @Override
    public void applyRounds(ByteReader rounds, Replies replies) {
        ownCalls.apply(rounds, !gate.isClosed(), replies);
    }

    @Override
    public GroupState splitOff(int slot) {
        invariant(start < slot && slot < end, "a split leaves slots on both sides", start, slot);
        Group upper = new Group(slot, end, types.copy(), namespaces.splitOff(slot), gate.copy());
        end = slot;
        ownCalls.forgetWhatIsDue();
        host.letGo();
        return upper;
    }

    @Override
    public Image freeze() {
        return namespaces.images.open(start, end, namespaces, out -> {
            types.deployments.write(out);
            gate.write(out);
        });
    }

    @Override
    public boolean isPausedFor(long backup) {
        return gate.isPausedFor(backup);
    }

    @Override
    public int start() {
        return start;
    }

    @Override
    public int end() {
        return end;
    }

    @Override
    public long clusterTime() {
        return clocks.clusterTime;
    }

    @Override
    public long bytes() {
        return namespaces.bytes();
    }

    @Override
    public long objectCount() {
        return namespaces.objectCount();
    }

    @Override
    public long waiterCount() {
        return namespaces.waiterCount();
    }

    @Override
    public List<HotObject> takeHottest() {
        return sampler.take();
    }
}
