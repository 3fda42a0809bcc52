package io.muster.state.snapshot;

import static io.muster.state.core.SnapshotFormat.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.ObjectType;
import io.muster.objects.core.SavedSums;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.MalformedException;
import io.muster.state.api.GroupState;
import io.muster.state.apply.Extension;
import io.muster.state.apply.Gate;
import io.muster.state.apply.StateMachine;
import io.muster.state.compat.OldWorkers;
import io.muster.state.core.Slots;
import io.muster.state.namespace.Alarm;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.RoundTimes;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waiter;
import io.muster.state.namespace.Waits;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.NamedWorker;
import io.muster.state.records.ResultPool;
import io.muster.state.table.Item;
import io.muster.state.table.SharedResult;
import io.muster.state.types.TypeTable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rebuilds a state from a snapshot, and checks that what it reads could have been one. */
public final class SnapshotRestorer implements GroupState.Restorer, SnapshotParser.Visitor {
    /** A waiter whose client may come later in the snapshot. */
    private record Unlinked(long namespace, Waiter waiter, int kind, byte[] client) {}

    private final TypeTable types;
    private final GroupNamespaces namespaces;
    private final Extension extension;
    private final SnapshotParser reader;
    private final List<SharedResult> results = new ArrayList<>();
    private final List<Unlinked> unlinked = new ArrayList<>();
    private final LongSet alarmNumbers = new LongOpenHashSet();
    private final CallRecord earlier = new CallRecord();
    private Gate gate = new Gate();
    private long parkedRecords;
    private long endedBytes;
    private @Nullable Object longResult;
    private byte @Nullable [] times;

    // The item being read, which joins its table when it ends.
    private @Nullable NamespaceState space;
    private @Nullable Item item;
    private long key;

    public SnapshotRestorer(TypeTable types, GroupNamespaces namespaces, Extension extension) {
        this.extension = extension;
        this.types = types;
        this.namespaces = namespaces;
        reader = new SnapshotParser(namespaces, this);
    }

    @Override
    public void add(byte[] chunk) {
        reader.add(chunk);
    }

    @Override
    public long bytes() {
        return endedBytes + (item == null ? 0 : item.bytes());
    }

    @Override
    public GroupState finish() {
        require(reader.hasEnded(), "its last chunk is missing");
        unlinked.forEach(this::link);
        require(parkedRecords == 0, "a parked call has no waiter");
        if (times != null) {
            RoundTimes.restore(namespaces, times);
        }
        return new StateMachine(reader.start(), reader.end(), types, namespaces, gate, extension);
    }

    @Override
    public void type(ByteReader saved) {
        types.install(saved);
    }

    @Override
    public void times(byte[] saved) {
        times = saved;
    }

    @Override
    public void gate(Gate read) {
        gate = read;
    }

    @Override
    public void object(long generation, ByteReader typeName, byte[] name, long objectKey) {
        space = namespaces.restoreGeneration(generation);
        ObjectType type = types.named(typeName.array(), typeName.position(), typeName.remaining());
        if (type == null) {
            String unknown = new String(typeName.raw(typeName.remaining()), UTF_8);
            throw new MalformedException("the snapshot holds an object of the unknown type '" + unknown + "'");
        }
        key = objectKey;
        require(space.objects.find(key, name, 0, name.length) == null, "an object appears twice");
        item = new StoredObject(name, type.create());
    }

    @Override
    public void part(ByteReader part) {
        try {
            StoredObject object = current(StoredObject.class);
            object.live = types.toRestore(object.live, part);
            object.live.restore(part);
        } catch (MalformedException e) {
            throw e;
        } catch (RuntimeException e) {
            throw new MalformedException("an object could not be restored: " + e);
        }
    }

    @Override
    public void timer(long number, long time) {
        Waits waits = openWaits(number);
        require(waits.timer == null, "an object has two timers");
        space().room.add(new Alarm(waits, number, time));
    }

    @Override
    public void waiter(long number, long limit, int kind, byte @Nullable [] client, long sequence) {
        Waits waits = openWaits(number);
        require(waits.mayAdd(number), "waiters are out of order");
        Waiter waiter = new Waiter(waits, number, limit, null, sequence);
        space().room.add(waiter);
        if (client != null) {
            unlinked.add(new Unlinked(space().generation, waiter, kind, client));
        }
    }

    @Override
    public void client(long generation, int kind, byte[] name, SnapshotParser.ClientNumbers numbers) {
        space = namespaces.restoreGeneration(generation);
        require(space.clients.find(kind, name) == null, "a client appears twice");
        Client client = OldWorkers.clientOf(kind, name, space.clients.results);
        client.raiseFloor(numbers.floor());
        client.stamp = numbers.stamp();
        client.touchedAt = numbers.touchedAt();
        client.reviewAt = numbers.reviewAt();
        if (client instanceof NamedWorker worker) {
            worker.merge(numbers.turns());
        }
        item = client;
    }

    @Override
    public void replacedWithdrawals(long[] pairs) {
        current(Client.class).replacedWithdrawals = pairs;
    }

    /** A snapshot of version 1 may hold many copies of a result. */
    @Override
    public void result(ByteReader bytes) {
        addResult(bytes.raw(bytes.remaining()));
    }

    @Override
    public void resultPiece(ByteReader piece, boolean isLast) {
        longResult = SavedSums.readPiece(longResult, piece);
        if (isLast) {
            addResult(longResult);
            longResult = null;
        }
    }

    private void addResult(Object stored) {
        SharedResult result = space().clients.results.intern(StoredValues.result(stored));
        if (stored instanceof Accumulator sum) {
            result.mayBeKeptAs(sum);
        }
        result.compact();
        endedBytes += result.holders == 0 ? ResultPool.footprint(result) : 0;
        results.add(result);
    }

    @Override
    public void record(CallRecord record) {
        Client client = current(Client.class);
        require(
                client.mayHold(record.sequence) && !client.findRecord(record.sequence, earlier),
                "a record's number is not its own");
        if (record.form == CallRecord.SHARED) {
            SharedResult result = results.get((int) record.value);
            require(client.results.mayHold(result), "two namespaces share a result");
            record.value = client.results.hold(result);
        }
        parkedRecords += record.form == CallRecord.PARKED ? 1 : 0;
        client.addRecord(record);
    }

    @Override
    public void endItem() {
        if (item instanceof StoredObject object) {
            space().objects.add(key, object);
        } else {
            space().clients.add(current(Client.class));
        }
        endedBytes += current(Item.class).weight;
        item = null;
    }

    private Waits openWaits(long alarmNumber) {
        require(
                alarmNumber < namespaces.clocks.nextNumber && alarmNumbers.add(alarmNumber),
                "a waiter's number is not its own");
        return space().room.open(key, current(StoredObject.class));
    }

    private void link(Unlinked wait) {
        Client client = namespaces.change(wait.namespace).clients.find(wait.kind, wait.client);
        require(client != null, "a waiter has no client");
        Waiter waiter = wait.waiter;
        waiter.client = Objects.requireNonNull(client);
        client.waits++;
        CallRecord record = new CallRecord();
        boolean recorded = client.findRecord(waiter.sequence, record);
        if (wait.kind == CallHeader.POSITIONAL ? recorded : waiter.sequence >= client.floor()) {
            require(
                    recorded
                            && record.form == CallRecord.PARKED
                            && record.value == waiter.number
                            && record.slot == Slots.ofKey(waiter.waits.key),
                    "a waiter has no record");
            parkedRecords--;
        }
    }

    private <T extends Item> T current(Class<T> kind) {
        return Objects.requireNonNull(kind.cast(item));
    }

    private NamespaceState space() {
        return Objects.requireNonNull(space);
    }
}
