package io.muster.objects.leases;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.SHRINKS;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A queue whose items leave only when their receivers confirm them. Any other end of a lease returns its item to its place. */
public final class LiveQueue extends Lessor {
    public static final DeclaredType TYPE = new DeclaredType(
            LeaseCalls.QUEUE,
            () -> new LiveQueue(new ItemList()),
            Map.ofEntries(
                    Map.entry("put", GROWS),
                    Map.entry("size", READS),
                    Map.entry("peek", READS),
                    Map.entry("receive", SHRINKS),
                    Map.entry("try-receive", SHRINKS),
                    Map.entry("renew", SHRINKS),
                    Map.entry("release", SHRINKS),
                    Map.entry(LeaseCalls.LET_GO, SHRINKS),
                    Map.entry("confirm", SHRINKS),
                    Map.entry("confirm-take", SHRINKS),
                    Map.entry("confirm-poll", SHRINKS)));

    private static final long MAX_BYTES = 2L << 30;

    /** What an item is charged beside its length. */
    private static final int BYTES_PER_ITEM = 48;

    private static final int EMPTY_HEAP_BYTES = 64;
    private static final int HEAP_BYTES_OF_TABLES = 128;
    private static final int HEAP_BYTES_PER_ENTRY = 64;

    private static final int FRESH = LeaseTable.LEASE + 1;
    private static final int RETURNED = FRESH + 1;
    private static final int LEASED = RETURNED + 1;

    /** Those that have never been handed out, which are younger than all others. */
    private final ItemList fresh;

    /** A cluster may have millions of idle queues, so one has its own only while it has such items. */
    private HandedOut handedOut = HandedOut.NONE;

    private long confirmedHeapBytes;

    /** Items are first handed out in their order, so the number of an item's first lease is its place. */
    private record Item(long place, Object stored) {
        void write(ByteWriter out) {
            out.varint(place).blob(StoredValues.result(stored));
        }
    }

    /** The items that have been handed out at least once. */
    private static final class HandedOut {
        static final HandedOut NONE = new HandedOut(Collections.emptyNavigableSet(), Collections.emptyNavigableMap());

        final NavigableSet<Item> returned;

        /** By the numbers of their leases. */
        final NavigableMap<Long, Item> leased;

        long resultBytes;
        long heapBytes;

        HandedOut(NavigableSet<Item> returned, NavigableMap<Long, Item> leased) {
            this.returned = returned;
            this.leased = leased;
        }

        long size() {
            return (long) returned.size() + leased.size();
        }
    }

    public LiveQueue(ItemList items) {
        fresh = items;
    }

    /** The result {@code [NUMBER, ITEM]}, for an item in one of the forms of {@link StoredValues}. */
    private static byte[] numbered(long number, Object item) {
        ByteWriter head = CommonResults.begin(16)
                .u8(Values.LIST)
                .varint(2)
                .u8(Values.LONG)
                .signed(number);
        ByteWriter out = new ByteWriter(head.size() + StoredValues.resultLength(item) - 1);
        StoredValues.write(item, out.raw(head.array(), 0, head.size()));
        return out.array();
    }

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        switch (call.method()) {
            case "put" -> put(arguments, call);
            case "size" -> {
                arguments.end();
                call.complete(size());
            }
            case "peek" -> {
                arguments.end();
                call.complete(StoredValues.result(oldestFree()));
            }
            case "receive" -> receive(true, arguments, call);
            case "try-receive" -> receive(false, arguments, call);
            case "renew" -> renew(arguments, call);
            case "release" -> release(arguments, call);
            case LeaseCalls.LET_GO -> letGo(arguments, call);
            case "confirm" -> {
                confirm(grantIn(arguments), call);
                call.complete(CommonResults.of(true));
            }
            case "confirm-take", "confirm-poll" -> call.complete(confirmForRecord(arguments, call));
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    private long size() {
        return fresh.size() + handedOut.size();
    }

    private @Nullable Object oldestFree() {
        return handedOut.returned.isEmpty() ? fresh.first() : handedOut.returned.first().stored;
    }

    private void put(Arguments arguments, Invocation call) {
        byte[] item = arguments.presentValue("VALUE");
        arguments.end();
        if (fresh.resultBytes() + handedOut.resultBytes + item.length + BYTES_PER_ITEM * (size() + 1) > MAX_BYTES) {
            throw new Refusal(Status.TOO_LARGE, "a queue holds at most 2 GiB");
        }
        call.reserve(BYTES_PER_ITEM + item.length);
        fresh.add(item);
        serve(call);
        call.complete(size());
    }

    private void receive(boolean mayWait, Arguments arguments, Invocation call) {
        UUID key = newKey(arguments);
        endAfterLostGrant(arguments, call);
        Object item = oldestFree();
        if (item != null) {
            call.reserveLoan(StoredValues.resultLength(item), !leases.hasGrants());
        }
        if (item != null || mayWait) {
            request(key, 1, call);
        } else {
            call.complete(CommonResults.NULL);
        }
    }

    /** The item moves to the record of a named client's call. Without a lease, the record says why there was none. */
    private byte[] confirmForRecord(Arguments arguments, Invocation call) {
        if (!arguments.hasMore()) {
            arguments.end();
            return CommonResults.NULL;
        }
        if (arguments.at("LEASE").peek() == Values.LIST) { // An item that its receiver did not confirm.
            byte[] unconfirmed = arguments.wrappedValue("LEASE");
            arguments.end();
            call.requireFree(unconfirmed.length); // It frees nothing, so the reserve is not for it.
            return call.reserveResult(unconfirmed);
        }
        if (arguments.at("LEASE").peek() == Values.TEXT) {
            boolean wasDeleted = arguments.text("LEASE").equals(LeaseCalls.DELETED);
            arguments.end();
            throw wasDeleted ? deleted() : arguments.bad("LEASE must not be text");
        }
        LeaseEntry lease = grantIn(arguments);
        byte[] result = call.reserveResult(resultOfGrant(lease.number()));
        confirm(lease, call);
        return result;
    }

    private LeaseEntry grantIn(Arguments arguments) {
        LeaseEntry lease = onlyArgument(arguments);
        if (!lease.isGranted()) {
            throw new Refusal(Status.FAILED, "the lease still waits, so it has no item to confirm");
        }
        return lease;
    }

    private void confirm(LeaseEntry lease, Context context) {
        leases.remove(lease);
        Object item = Objects.requireNonNull(handedOut.leased.remove(lease.number())).stored;
        handedOut.resultBytes -= StoredValues.resultLength(item);
        handedOut.heapBytes -= ItemList.heapBytesOf(item);
        confirmedHeapBytes += ItemList.heapBytesOf(item);
        if (handedOut.size() == 0) {
            handedOut = HandedOut.NONE;
        }
        serve(context);
    }

    @Override
    boolean hasFree(long amount) {
        return oldestFree() != null;
    }

    @Override
    void handOut(LeaseEntry lease) {
        makeTables();
        handedOut.leased.put(
                lease.number(),
                handedOut.returned.isEmpty()
                        ? counted(lease.number(), fresh.removeFirst())
                        : handedOut.returned.pollFirst());
    }

    @Override
    void takeBack(LeaseEntry lease) {
        handedOut.returned.add(Objects.requireNonNull(handedOut.leased.remove(lease.number())));
    }

    @Override
    byte[] resultOfGrant(long number) {
        return numbered(number, Objects.requireNonNull(handedOut.leased.get(number)).stored);
    }

    private HandedOut makeTables() {
        if (handedOut.size() == 0) {
            handedOut = new HandedOut(new TreeSet<>(Comparator.comparingLong(Item::place)), new TreeMap<>());
        }
        return handedOut;
    }

    private Item counted(long place, Object stored) {
        handedOut.resultBytes += StoredValues.resultLength(stored);
        handedOut.heapBytes += ItemList.heapBytesOf(stored);
        return new Item(place, stored);
    }

    @Override
    public Saved save() {
        List<Item> back = List.copyOf(handedOut.returned);
        List<Long> numbers = List.copyOf(handedOut.leased.keySet());
        List<Item> held = List.copyOf(handedOut.leased.values());
        RecordRuns records = leases.save()
                .add(RETURNED, back.size(), (out, index) -> back.get(index).write(out))
                .add(LEASED, held.size(), (out, index) -> held.get(index).write(out.varint(numbers.get(index))));
        long confirmedBefore = confirmedHeapBytes;
        return ItemList.keeping(fresh.saveTo(records, FRESH), () -> confirmedHeapBytes - confirmedBefore);
    }

    @Override
    public void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case LeaseTable.LAST_NUMBER -> startAbove(part.varint());
                case LeaseTable.LAST_DELETED -> leases.lastDeleted = part.varint();
                case LeaseTable.LEASE -> leases.add(LeaseEntry.read(part));
                case RETURNED -> makeTables().returned.add(readItem(part));
                case LEASED -> makeTables().leased.put(part.varint(), readItem(part));
                case FRESH -> fresh.add(part.blob());
                default -> throw RecordRuns.unknown(tag);
            }
        });
    }

    private Item readItem(ByteReader in) {
        return counted(in.varint(), StoredValues.of(in.blob()));
    }

    @Override
    public long bytes() {
        long tables = handedOut.size() == 0 ? 0 : HEAP_BYTES_OF_TABLES + HEAP_BYTES_PER_ENTRY * handedOut.size();
        return EMPTY_HEAP_BYTES + leases.heapBytes() + fresh.heapBytes() + handedOut.heapBytes + tables;
    }
}
