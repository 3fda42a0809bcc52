package io.muster.state;

import static io.muster.state.ImageFormat.readNumber;
import static io.muster.state.ImageFormat.require;

import io.muster.objects.ObjectType;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Operation;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rebuilds a state from an image, and checks that what it reads could have been one. */
final class ImageRestorer implements GroupState.Restorer {
    /** A waiter whose client may come later in the image. */
    private record Unlinked(long namespace, Waiter waiter, int kind, byte[] client) {}

    private final Types types;
    private final Namespaces namespaces;
    private final ByteReader part = new ByteReader(new byte[0]);
    private final CallRecord record = new CallRecord();
    private final List<SharedResult> results = new ArrayList<>();
    private final List<Unlinked> unlinked = new ArrayList<>();
    private final LongSet alarmNumbers = new LongOpenHashSet();
    private Gate gate = new Gate();
    private int chunks;
    private int start;
    private int end;
    private boolean ended;
    private long parkedRecords;

    // The item being read, which joins its table when the next begins.
    private @Nullable Namespace space;
    private @Nullable Item item;
    private long key;
    private long lastSequence;

    ImageRestorer(Types types, Namespaces namespaces) {
        this.types = types;
        this.namespaces = namespaces;
    }

    @Override
    public void add(byte[] chunk) {
        ByteReader in = ImageFormat.open(chunk, chunks);
        if (chunks++ == 0) {
            readHeader(in);
        }
        while (in.hasMore()) {
            require(!ended, "it goes on after its end");
            switch (in.u8()) {
                case ImageFormat.TYPE -> types.deployments.install(OwnType.read(in));
                case ImageFormat.GATE -> gate = Gate.read(in);
                case ImageFormat.OBJECT -> readObject(in);
                case ImageFormat.PART -> readPart(in);
                case ImageFormat.TIMER -> readTimer(in);
                case ImageFormat.WAITER -> readWaiter(in);
                case ImageFormat.CLIENT -> readClient(in);
                case ImageFormat.RECORD -> readRecord(in);
                case ImageFormat.END -> {
                    closeItem();
                    ended = true;
                }
                default -> require(false, "an entry has an unknown tag");
            }
        }
    }

    @Override
    public GroupState finish() {
        require(ended, "its last chunk is missing");
        unlinked.forEach(this::link);
        require(parkedRecords == 0, "a parked call has no waiter");
        return new Group(start, end, types, namespaces, gate);
    }

    private void readHeader(ByteReader in) {
        require(in.u8() == ImageFormat.HEADER, "it has no header");
        start = in.upTo(Slots.DIRECTORY);
        end = in.upTo(Slots.DIRECTORY + 1);
        require(start < end, "it has no slots");
        namespaces.restore(in);
    }

    private void readObject(ByteReader in) {
        closeItem();
        space = namespaces.restoreGeneration(in);
        int length = in.count();
        int at = in.skip(length);
        ObjectType type = types.named(in.array(), at, length);
        if (type == null) {
            String name = new String(in.array(), at, length, StandardCharsets.UTF_8);
            throw new MalformedException("the image holds an object of the unknown type '" + name + "'");
        }
        byte[] name = in.blob();
        key = in.array()[at] == Operation.SYSTEM_PREFIX
                ? Slots.keyIn(Slots.DIRECTORY, name, 0, name.length)
                : Slots.keyOfName(name, 0, name.length);
        requireOwned(Slots.ofKey(key));
        require(space.objects.find(key, name, 0, name.length) == null, "an object appears twice");
        item = new StoredObject(name, type.create());
    }

    private void readPart(ByteReader in) {
        int length = in.i32();
        part.wrap(in.array(), in.skip(length), length);
        try {
            current(StoredObject.class).live.restore(part);
        } catch (MalformedException e) {
            throw e;
        } catch (RuntimeException e) {
            throw new MalformedException("an object could not be restored: " + e);
        }
    }

    private void readTimer(ByteReader in) {
        Waits waits = space().room.open(key, current(StoredObject.class));
        require(waits.timer == null, "an object has two timers");
        space().room.add(new Alarm(waits, readAlarmNumber(in), readNumber(in)));
    }

    private void readWaiter(ByteReader in) {
        Waits waits = space().room.open(key, current(StoredObject.class));
        long number = readAlarmNumber(in);
        require(waits.waiterCount() == 0 || waits.waiters().getLast().number < number, "waiters are out of order");
        long limit = readNumber(in);
        int kind = in.upTo(CallHeader.KIND_MASK);
        byte[] client = kind == CallHeader.UNRECORDED ? null : in.blob();
        Waiter waiter = new Waiter(
                waits, number, limit == 0 ? Clocks.NEVER : limit - 1, null, client == null ? 0 : readNumber(in));
        space().room.add(waiter);
        if (client != null) {
            unlinked.add(new Unlinked(space().generation, waiter, kind, client));
        }
    }

    private long readAlarmNumber(ByteReader in) {
        long number = readNumber(in);
        require(number < namespaces.clocks.nextNumber && alarmNumbers.add(number), "a waiter's number is not its own");
        return number;
    }

    private void readClient(ByteReader in) {
        closeItem();
        space = namespaces.restoreGeneration(in);
        Client client = new Client(in.upTo(CallHeader.KIND_MASK), in.blob(), space.clients.results);
        require(space.clients.find(client.kind(), client.name) == null, "a client appears twice");
        client.raiseFloor(readNumber(in));
        client.stamp = readNumber(in);
        client.touchedAt = readNumber(in);
        client.reviewAt = readNumber(in);
        lastSequence = client.floor() - 1;
        item = client;
    }

    private void readRecord(ByteReader in) {
        Client client = current(Client.class);
        record.sequence = readNumber(in);
        require(record.sequence > lastSequence, "a client's records are out of order");
        lastSequence = record.sequence;
        record.fingerprint = in.i64();
        record.slot = in.natural();
        requireOwned(record.slot);
        int form = in.upTo(CallRecord.PARKED);
        if (form == CallRecord.SHARED) {
            SharedResult result = readResult(in);
            require(client.results.mayHold(result), "two namespaces share a result");
            record.set(form, client.results.hold(result));
        } else {
            record.readValue(form, in);
        }
        parkedRecords += form == CallRecord.PARKED ? 1 : 0;
        client.addRecord(record);
    }

    private SharedResult readResult(ByteReader in) {
        int position = in.upTo(results.size());
        if (position > 0) {
            return results.get(position - 1);
        }
        results.add(new SharedResult(in.blob(), 0));
        return results.getLast();
    }

    private void link(Unlinked wait) {
        Client client = namespaces.change(wait.namespace).clients.find(wait.kind, wait.client);
        require(client != null, "a waiter has no client");
        Waiter waiter = wait.waiter;
        waiter.client = Objects.requireNonNull(client);
        client.waits++;
        if (waiter.sequence >= client.floor()) {
            require(
                    client.findRecord(waiter.sequence, record)
                            && record.form == CallRecord.PARKED
                            && record.value == waiter.number
                            && record.slot == Slots.ofKey(waiter.waits.key),
                    "a waiter has no record");
            parkedRecords--;
        }
    }

    private void closeItem() {
        if (item instanceof StoredObject object) {
            space().objects.add(key, object);
        } else if (item instanceof Client client) {
            space().clients.add(client);
        }
        item = null;
    }

    private void requireOwned(int slot) {
        require(start <= slot && slot < end, "it holds a slot that it does not own");
    }

    private <T extends Item> T current(Class<T> kind) {
        require(kind.isInstance(item), "an entry is out of place");
        return Objects.requireNonNull(kind.cast(item));
    }

    private Namespace space() {
        require(space != null, "an entry is out of place");
        return Objects.requireNonNull(space);
    }
}
