package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.Context;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.SavedSums;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.NarrowForm;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.compat.Format4Lessor;
import io.muster.state.compat.OldWorkers;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.core.SnapshotFormat;
import io.muster.state.namespace.Alarm;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waiter;
import io.muster.state.namespace.Waits;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.NamedWorker;
import io.muster.state.records.ResultPool;
import io.muster.state.records.SavedTurns;
import io.muster.state.table.SharedResult;
import io.muster.state.types.TypeTable;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds an {@code Unpacker}'s pieces to a group. Loading them all again, after an interruption, gives the same data. */
public record PieceLoader(int start, int end, TypeTable types, GroupNamespaces namespaces, ObjectHost host) {
    /** The form of a record whose result an earlier piece has taken to the same slot. */
    public static final int SENT_BEFORE = CallRecord.PARKED + 1;

    // What follows a slice of a result.
    public static final int ENDS = 0;
    public static final int GOES_ON = 1;
    public static final int ENDS_AS_SUM = 2;

    /** Whether the group holds nothing that a restore could collide with. */
    boolean isEmpty() {
        long userObjects = start == Slots.DIRECTORY ? 1 : 0;
        if (namespaces.objectCount() > userObjects || !types.stored().isEmpty()) {
            return false;
        }
        boolean[] used = {false};
        for (NamespaceState space : namespaces.all()) {
            space.objects.forEach(
                    (object, _) -> used[0] |= !object.live.type().name().equals(Gate.CLUSTER_TYPE));
            space.clients.table.forEach((client, _) -> used[0] |= !client.isGenerated());
        }
        return !used[0];
    }

    /** Unless {@code into} is 0, all goes into that generation, and nothing else in the group changes but its numbers. */
    void load(byte[] batch, long into, long stillAt) {
        ByteReader piece = new ByteReader(batch);
        long now = namespaces.clocks.now;
        namespaces.clocks.now = stillAt == Gate.RUNNING ? now : stillAt;
        try {
            for (ByteReader in = new ByteReader(batch); in.hasMore(); ) {
                int slot = in.upTo(Slots.DIRECTORY);
                int slots = in.upTo(Slots.COUNT);
                int length = in.count();
                piece.wrap(batch, in.skip(length), length);
                if (slot < end && slot + slots > start) {
                    load(slot, slots, piece, into);
                }
            }
        } catch (RuntimeException e) {
            host.countFault();
            throw e instanceof MalformedException
                    ? e
                    : new MalformedException("loading threw " + e.getClass().getName());
        } finally {
            namespaces.clocks.now = now;
            host.letGo();
        }
    }

    /** All was loaded as of one instant, and from there moves on to the present. */
    void startClock(long generation, long stillAt) {
        long shift = namespaces.clocks.now - stillAt;
        if (stillAt == Gate.RUNNING || shift == 0 || namespaces.find(generation) == null) {
            return;
        }
        NamespaceState space = namespaces.change(generation);
        for (Waits waits : List.copyOf(space.room.byObject())) {
            host.change(space, waits.key, waits.object, Replies.NONE, context -> {
                Alarm timer = waits.timer;
                if (timer != null) {
                    waits.object.live.shiftTimes(shift);
                    context.wakeAt(timer.time + shift);
                }
                waits.waiters().stream()
                        .filter(waiter -> waiter.time != GroupClocks.NEVER)
                        .forEach(waiter -> space.room.setLimit(waiter, waiter.time + shift));
            });
        }
        host.letGo();
    }

    private void load(int slot, int slots, ByteReader in, long into) {
        int tag = in.u8();
        if (tag == SnapshotFormat.HEADER) {
            in.varint();
            in.varint();
            GroupNamespaces source = new GroupNamespaces(new GroupClocks(1));
            source.restore(in);
            if (into == 0) {
                namespaces.inherit(source);
            } else {
                namespaces.keepClearOf(source);
            }
        } else if (tag == SnapshotFormat.RETIRED_NUMBER) {
            namespaces.clocks.retire(SnapshotFormat.readNumber(in));
        } else if (tag == SnapshotFormat.GONE_BACK && host.rules().keepsVerdictsOfGoingBack()) {
            namespaces.markGoneBack(generationIn(in, into), Replies.NONE);
        } else if (tag == SnapshotFormat.TYPE) {
            SnapshotFormat.require(into == 0, "a namespace brings no type");
            types.install(in);
        } else {
            long generation = generationIn(in, into);
            if (into == 0 ? isRetired(generation) : namespaces.find(into) == null) {
                return; // Its drop had begun, and the directory will finish it.
            }
            NamespaceState space = namespaces.change(generation);
            if (tag == SnapshotFormat.OBJECT) {
                loadObject(space, slot, in);
            } else {
                loadClient(space, slot, slots, tag, in);
            }
        }
    }

    private static long generationIn(ByteReader in, long into) {
        long own = SnapshotFormat.readNumber(in);
        return into == 0 ? own : into;
    }

    private boolean isRetired(long generation) {
        return host.rules().keepsVerdictsOfGoingBack()
                ? namespaces.isRetired(generation)
                : namespaces.refusal(generation) != null;
    }

    private void loadObject(NamespaceState space, int slot, ByteReader in) {
        byte[] typeName = in.blob();
        byte[] name = in.blob();
        long key = slot == Slots.DIRECTORY
                ? Slots.keyIn(slot, name, 0, name.length)
                : Slots.keyOfName(name, 0, name.length);
        SnapshotFormat.require(start <= Slots.ofKey(key) && Slots.ofKey(key) < end, "an object is in the wrong slot");
        StoredObject found = space.objects.find(key, name, 0, name.length);
        boolean first = in.bool();
        int length = in.count();
        ByteReader part = in.slice(length);
        boolean last = in.bool();
        if (first) {
            found = replace(
                    space,
                    key,
                    found,
                    new StoredObject(
                            name, Format4Lessor.toRestore(typeNamed(typeName).create(), part)));
        }
        StoredObject object = Objects.requireNonNull(found);
        host.change(space, key, object, Replies.NONE, context -> {
            if (first || length > 0) {
                object.live.restore(part);
            }
            if (last) {
                settle(object.live, in, context);
            }
        });
        if (last && host.rules().hasLeases()) {
            Format4Lessor.upgrade(space, key, object, host);
        }
        if (last && object.live instanceof LiveObject.Deferring own && own.isBlank()) {
            host.delete(space, key, object, Replies.NONE);
        }
    }

    private ObjectType typeNamed(byte[] name) {
        ObjectType type = types.named(name, 0, name.length);
        if (type == null) {
            throw new MalformedException("there is no type '" + new String(name, UTF_8) + "'");
        }
        return types.inEntry(type);
    }

    private StoredObject replace(NamespaceState space, long key, @Nullable StoredObject old, StoredObject object) {
        if (old != null) {
            host.delete(space, key, old, Replies.NONE);
        }
        namespaces.snapshots.markNew(object);
        space.objects.add(key, object);
        return object;
    }

    /** Moves a whole object on to this group's clock, and withdraws the calls that were waiting on it. */
    private static void settle(LiveObject object, ByteReader in, Context context) {
        long timer = in.signed();
        long shift = context.now() - in.varint();
        if (timer >= 0) {
            object.shiftTimes(shift);
            context.wakeAt(Math.max(0, timer + shift));
        }
        if (object instanceof LiveObject.Deferring own) {
            own.forgetCalls();
            return;
        }
        for (int left = in.count(); left > 0; left--) {
            object.withdraw(in.varint(), context);
        }
    }

    private void loadClient(NamespaceState space, int slot, int slots, int tag, ByteReader in) {
        Clients clients = space.clients;
        int kind = in.upTo(CallHeader.LAST_KIND);
        byte[] name = in.blob();
        Client client = clients.find(kind, name);
        if (client == null) {
            client = OldWorkers.clientOf(kind, name, clients.results);
            clients.add(client);
        }
        namespaces.snapshots.beforeChange(space.generation, client);
        long number = SnapshotFormat.readNumber(in);
        CallRecord record = new CallRecord();
        if (tag == SnapshotFormat.CLIENT) {
            client.raiseFloor(number);
            if (client instanceof NamedWorker worker) {
                worker.merge(SavedTurns.read(in));
            } else if (kind == CallHeader.POSITIONAL) {
                OldWorkers.restoreFloor(
                        client, number, SnapshotFormat.readNumber(in), slot, slot + slots, host.rules());
            }
        } else if (tag == SnapshotFormat.WAITER) {
            loadWait(space, slot, client, number, in);
        } else if (tag == SnapshotFormat.RESULT_PIECE) {
            // The record may be another group's with the same number, or an earlier attempt may have gone further.
            if (client.findRecord(number, record)
                    && record.fingerprint == in.i64()
                    && record.slot == slot
                    && record.form == CallRecord.SHARED) {
                lengthenResult(client, record, in);
            }
        } else if (client.mayHold(number) && !client.findRecord(number, record)) {
            record.sequence = number;
            record.fingerprint = in.i64();
            record.slot = Math.max(slot, start);
            int form = record.readMark(in);
            if (form == SENT_BEFORE) {
                SharedResult result = clients.results.onlyOneWith(in.i64());
                SnapshotFormat.require(result != null, "a record's result has not been loaded");
                record.set(CallRecord.SHARED, clients.results.hold(Objects.requireNonNull(result)));
            } else if (form == CallRecord.SHARED) {
                setResult(record, in.blob(), in.hasMore() ? in.upTo(ENDS_AS_SUM) : ENDS, clients.results);
            } else {
                SnapshotFormat.require(form < CallRecord.SHARED, "a record has an unknown form");
                record.readValue(form, in);
            }
            client.addRecord(record);
        }
        clients.table.reweigh(client.key, client);
    }

    /** Its number may be another group's too, so it gets a new one. */
    private void loadWait(NamespaceState space, int slot, Client client, long sequence, ByteReader in) {
        byte[] name = in.blob();
        long oldNumber = in.varint();
        long millisLeft = in.signed();
        boolean isRecorded = in.hasMore() && client.mayHold(sequence);
        CallRecord record = new CallRecord();
        record.sequence = sequence;
        record.fingerprint = isRecorded ? in.i64() : 0;
        record.slot = slot;
        record.set(CallRecord.PARKED, namespaces.clocks.nextNumber++);
        // An earlier attempt's wait has ended with that attempt's object.
        CallRecord earlier = new CallRecord();
        boolean hasEarlier = isRecorded && client.findRecord(sequence, earlier);
        boolean mayWait = isRecorded && (!hasEarlier || earlier.slot == slot);
        long key = Slots.keyOfName(name, 0, name.length);
        StoredObject object = Objects.requireNonNull(space.objects.find(key, name, 0, name.length));
        host.change(space, key, object, Replies.NONE, context -> {
            if (!mayWait || !object.live.renumber(oldNumber, record.value)) {
                object.live.withdraw(oldNumber, context);
                return;
            }
            long limit = millisLeft < 0 ? GroupClocks.NEVER : context.now() + millisLeft;
            space.room.add(new Waiter(space.room.open(key, object), record.value, limit, client, sequence));
            client.waits++;
            if (hasEarlier) {
                earlier.addHolders(-1, client.results);
                client.replaceRecord(record);
            } else {
                client.addRecord(record);
            }
        });
    }

    private static void lengthenResult(Client client, CallRecord record, ByteReader in) {
        byte[] start = client.results.get(record.value).bytes();
        if (start.length == in.natural()) {
            ByteReader more = in.slice(in.count());
            record.addHolders(-1, client.results);
            setResult(
                    record,
                    new ByteWriter(start.length + more.remaining())
                            .raw(start)
                            .raw(more)
                            .array(),
                    in.upTo(ENDS_AS_SUM),
                    client.results);
            client.replaceRecord(record);
        }
    }

    private static Accumulator readSum(ByteReader in) {
        SnapshotFormat.require(in.u8() == Status.OK.code() && in.u8() == Values.BYTES, "a sum has no pieces");
        Object sum = null;
        for (ByteReader pieces = in.slice(in.count()); pieces.hasMore(); ) {
            sum = SavedSums.readPiece(sum, pieces.slice(pieces.count()));
        }
        if (sum instanceof Accumulator whole) {
            return whole;
        }
        throw new MalformedException("a result's pieces are no sum");
    }

    /** Another replica than the one that was backed up may have had room for a plain result only as a sum's terms. */
    private static void setResult(CallRecord record, byte[] result, int ending, ResultPool pool) {
        if (ending == ENDS_AS_SUM) {
            Accumulator sum = readSum(new ByteReader(result));
            byte[] wide = sum.encodeResult();
            pool.intern(wide).mayBeKeptAs(sum);
            record.setResult(wide, pool);
            return;
        }
        Accumulator narrow = ending == GOES_ON || result.length <= CallRecord.MAX_PACKED ? null : NarrowForm.of(result);
        if (narrow != null && Arrays.equals(narrow.encodeResult(), result)) {
            pool.intern(result).mayBeKeptAs(narrow);
        }
        record.setResult(result, pool);
    }
}
