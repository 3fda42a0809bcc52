package io.muster.state.records;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.core.GroupClocks;
import io.muster.state.table.CopyOnWrite;
import io.muster.state.table.KeyTable;
import io.muster.state.table.SharedResult;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** One namespace's clients and their records, and the forgetting of those that have gone. */
public final class Clients {
    private static final long MAX_REVIEW_STEP_MILLIS = 1000;
    private static final int MIN_REVIEW_STEPS = 8;

    public final KeyTable<Client> table = new KeyTable<>();
    public final ResultPool results = new ResultPool();

    final JointRecords joint;

    private final long namespace;
    private final GroupClocks clocks;
    private final CopyOnWrite snapshots;
    private final PriorityQueue<Client> reviews = new PriorityQueue<>(Client.REVIEW_ORDER);

    /** A bit for each kind of client that there has been, which saves looking for the others. */
    private int kinds;

    public Clients(long namespace, GroupClocks clocks, CopyOnWrite snapshots) {
        this.namespace = namespace;
        this.clocks = clocks;
        this.snapshots = snapshots;
        joint = new JointRecords(namespace, snapshots, table, results);
    }

    public long bytes() {
        return table.bytes() + results.bytes() + joint.bytes();
    }

    public @Nullable Client find(Envelope envelope) {
        CallView call = envelope.call();
        if (call.kind() == CallHeader.STEP) {
            return find(CallHeader.STEP, ClientKeys.nameOf(call));
        }
        return table.find(
                envelope.clientKey(),
                call.bytes(),
                call.client().offset(),
                call.client().length());
    }

    public @Nullable Client find(int kind, byte[] name) {
        return table.find(ClientKeys.of(kind, name, 0, name.length), name, 0, name.length);
    }

    /** The client of another kind that has the call's name. */
    public @Nullable Client find(int kind, CallView call) {
        if (!mayHave(kind)) {
            return null;
        }
        int offset = call.client().offset();
        int length = call.client().length();
        return table.find(ClientKeys.of(kind, call.bytes(), offset, length), call.bytes(), offset, length);
    }

    public @Nullable NamedWorker findWorker(byte[] name) {
        return (NamedWorker) find(CallHeader.NUMBERED, name);
    }

    /** The worker, made if need be, whose turns may now be changed. */
    public NamedWorker changeWorker(byte[] name) {
        NamedWorker worker = findWorker(name);
        if (worker == null) {
            worker = new NamedWorker(name, results);
            add(worker);
        }
        touch(worker);
        return worker;
    }

    /** False only if there is no client of that kind. */
    public boolean mayHave(int kind) {
        return (kinds & (1 << kind)) != 0;
    }

    public Client create(CallView call) {
        Client client = Client.of(call.kind(), ClientKeys.nameOf(call), results);
        if (client.isGenerated()) {
            client.reviewAt = reviewTime(clocks.forgetAfterMillis);
        }
        add(client);
        heardFrom(client, call);
        return client;
    }

    public void add(Client client) {
        snapshots.markNew(client);
        kinds |= 1 << client.kind();
        table.add(client.key, client);
        if (client.isGenerated()) {
            reviews.add(client);
        }
    }

    /** Takes in a call's floor and stamp. The caller reweighs the client once it has dealt with the call. */
    public void heardFrom(Client client, CallView call) {
        heardFrom(client, call.stamp(), call.floor());
    }

    void heardFrom(Client client, long stamp, long floor) {
        touch(client);
        client.heard(stamp, floor);
    }

    public void heardOfCheckpoint(Client client, long floor) {
        touch(client);
        client.takeFloor(floor);
        client.trim();
        table.reweigh(client.key, client);
    }

    /** Records how a parked call ended, unless the client's floor has passed it. */
    public void released(Client client, long sequence, byte[] result, CallRecord scratch) {
        touch(client);
        client.waits--;
        if (client.findRecord(sequence, scratch)) {
            scratch.setResult(result, results);
            client.replaceRecord(scratch);
        }
    }

    public void released(CallCrowd crowd, byte[] result, CallRecord scratch) {
        for (int member = 0; member < crowd.clients.length; member++) {
            released(crowd.clients[member], crowd.sequenceOf(member), result, scratch);
        }
        JointRecord record = crowd.record;
        if (record == null) {
            return;
        }

        for (int member = 0; member < record.size() && record.hasSeparated; member++) {

            if (record.earlierOf(member) == JointRecord.SEPARATE) {
                released(joint.workerOf(record.rowOf(member)), record.sequenceOf(member), result, scratch);
            }
        }
        if (record.keeper < record.size()) {
            joint.asOfSnapshot();
            record.first.setResult(result, results);
            record.results = MemberResults.EQUAL;
        }
    }

    /** A joint record is freed only with its last member, but now each worker's checkpoint must make room by itself. */
    public void onShortOfRoom() {
        joint.separateAll();
    }

    public long nextReview() {
        Client first = reviews.peek();
        return first == null ? GroupClocks.NEVER : first.reviewAt;
    }

    /** Forgets the client whose review is due, or puts the review off until the client could have become idle. */
    public void reviewNext(boolean freesBesideWaits) {
        Client client = reviews.remove();
        snapshots.beforeChange(namespace, client);
        long idleMillis = Math.min(clocks.now - client.touchedAt, clocks.clusterTime - client.stamp);
        if (client.waits == 0 && idleMillis >= clocks.forgetAfterMillis) {
            clocks.horizon = Math.max(clocks.horizon, client.stamp + 1);
            table.remove(client.key, client);
            client.raiseFloor(Long.MAX_VALUE);
            return;
        }
        long countedMillis = client.waits > 0 && !freesBesideWaits ? 0 : Math.max(0, idleMillis);
        if (countedMillis >= clocks.forgetAfterMillis) {
            forgetAllButWaits(client);
            countedMillis = 0;
        }
        client.reviewAt = reviewTime(clocks.forgetAfterMillis - countedMillis);
        reviews.add(client);
    }

    /** A client that is only waiting may well be alive. */
    private void forgetAllButWaits(Client client) {
        int records = client.recordCount();
        client.keepOnlyWaits();
        if (client.recordCount() < records) {
            clocks.horizon = Math.max(clocks.horizon, client.stamp + 1);
        }
        table.reweigh(client.key, client);
    }

    /** Copies every floor and stamp to {@code upper}, and moves there the records of the slots from the given one. */
    public void splitOff(int firstSlot, Clients upper) {
        CallRecord record = new CallRecord();
        IdentityHashMap<SharedResult, SharedResult> movedResults = new IdentityHashMap<>();
        List<Client> all = new ArrayList<>();
        table.forEach((client, key) -> all.add(client));
        for (Client client : all) {
            Client copy = client.copyWithoutCalls(upper.results);
            long[] cells = client.takeRecords();
            for (int at = 0; at < cells.length; at += CallRecord.CELLS) {
                record.readFrom(cells, at);
                if (record.slot >= firstSlot && record.form == CallRecord.SHARED) {
                    SharedResult shared = results.get(record.value);
                    results.release(shared);
                    record.value = upper.results.hold(movedResults.computeIfAbsent(shared, SharedResult::unheldCopy));
                }
                (record.slot >= firstSlot ? copy : client).addRecord(record);
            }
            table.reweigh(client.key, client);
            if (client.isBlank()) {
                table.remove(client.key, client);
                client.onRemoved();
            }
            if (!copy.isBlank()) {
                upper.add(copy);
            }
        }
    }

    private void touch(Client client) {
        snapshots.beforeChange(namespace, client);
        client.touchedAt = client instanceof NamedWorker ? 0 : clocks.now;
    }

    /** Rounded up to a step, so that reviews come in batches and an idle group writes few entries for them. */
    private long reviewTime(long delayMillis) {
        long step = Math.clamp(clocks.forgetAfterMillis / MIN_REVIEW_STEPS, 1, MAX_REVIEW_STEP_MILLIS);
        return Math.ceilDiv(clocks.now + delayMillis, step) * step;
    }
}
