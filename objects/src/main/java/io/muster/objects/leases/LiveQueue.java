package io.muster.objects.leases;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.SHRINKS;

import io.muster.objects.compat.LogRules;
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
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.WillCalls;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A queue whose items leave only when their receivers confirm them. Any other end of a lease returns its item to its place. */
public final class LiveQueue extends Lessor {
    public static final String PUT_ALL = "put-all";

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
                            Map.entry("confirm-poll", SHRINKS)))
            .withMethodsSince(
                    7,
                    Map.of(
                            PUT_ALL,
                            GROWS,
                            "receive-many",
                            SHRINKS,
                            "try-receive-many",
                            SHRINKS,
                            WillCalls.FORFEIT,
                            SHRINKS));

    private static final long MAX_BYTES = 2L << 30;

    /** A lease on many items stops here, but always has one. */
    private static final int MOST_LEASED_BYTES = 1 << 20;

    /** The amount of a lease on one item. That of a lease on up to MOST items is this plus MOST. */
    private static final int ONE_ITEM = 1;

    /** What an item is charged beside its length. */
    private static final int BYTES_PER_ITEM = 48;

    /** The most that a grant's result has beside its items. */
    private static final int BYTES_AROUND_ITEMS = 24;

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

    /** Items are first handed out in their order, so the number under which an item is first leased is its place. */
    private record Item(long place, Object stored) {
        void write(ByteWriter out) {
            out.varint(place).blob(StoredValues.result(stored));
        }
    }

    private record Loan(int count, long length) {}

    /** A lease, by its holder and the place of its oldest item. */
    private record Holding(long holder, long place, long number) {
        static final Comparator<Holding> ORDER =
                Comparator.comparingLong(Holding::holder).thenComparingLong(Holding::place);
    }

    /** The items that have been handed out at least once. */
    private static final class HandedOut {
        static final HandedOut NONE = new HandedOut(Collections.emptyNavigableSet(), Collections.emptyNavigableMap());

        final NavigableSet<Item> returned;

        /** By the numbers of their leases. A lease's further items take the numbers after its own, which no lease then gets. */
        final NavigableMap<Long, Item> leased;

        /** Made when a named confirm first meets another lease. */
        @Nullable
        NavigableSet<Holding> holdings;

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

    /** The result {@code [NUMBER, ITEMS, MOST]}. By MOST, a named client's rerun tells whether a record is its own call's. */
    private static byte[] numbered(long number, Collection<Item> items, long most) {
        ByteWriter head = CommonResults.begin(32).u8(Values.LIST).varint(3);
        head.u8(Values.LONG).signed(number).u8(Values.LIST).varint(items.size());
        byte[] tail = new ByteWriter().u8(Values.LONG).signed(most).toArray();
        int length = items.stream()
                .mapToInt(item -> StoredValues.resultLength(item.stored) - 1)
                .sum();
        ByteWriter out = new ByteWriter(head.size() + length + tail.length).raw(head.array(), 0, head.size());
        items.forEach(item -> StoredValues.write(item.stored, out));
        return out.raw(tail).array();
    }

    /** The room that a task's {@code put-all} will take, or 0 if it will be refused. */
    public static long roomToPutAll(ByteReader arguments, LogRules rules) {
        try {
            return roomFor(itemsIn(new Arguments(PUT_ALL, arguments)), rules);
        } catch (Refusal | MalformedException ignored) {
            return 0;
        }
    }

    private static List<byte[]> itemsIn(Arguments arguments) {
        List<byte[]> items = new ArrayList<>();
        while (!arguments.isAtEnd()) {
            if (items.size() == LeaseCalls.MOST_ITEMS) {
                throw new Refusal(Status.TOO_LARGE, "one call puts at most " + LeaseCalls.MOST_ITEMS + " items");
            }
            items.add(arguments.presentValue("VALUE"));
        }
        return items;
    }

    /** Waiters may be given them all at once, and pay for none. */
    private static long roomFor(List<byte[]> items, LogRules rules) {
        return items.stream()
                .mapToLong(item -> rules.footprint(BYTES_PER_ITEM + HEAP_BYTES_PER_ENTRY + item.length))
                .sum();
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
            case PUT_ALL -> putAll(arguments, call);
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
            case "receive-many" -> receiveMany(true, arguments, call);
            case "try-receive-many" -> receiveMany(false, arguments, call);
            case "renew" -> renew(arguments, call);
            case "release" -> release(arguments, call);
            case LeaseCalls.LET_GO -> letGo(arguments, call);
            case WillCalls.FORFEIT -> forfeit(arguments, call);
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
        requireWithinLimit(1, item.length);
        call.reserve(BYTES_PER_ITEM + item.length);
        fresh.add(item);
        serve(call);
        call.complete(size());
    }

    private void putAll(Arguments arguments, Invocation call) {
        List<byte[]> items = itemsIn(arguments);
        requireWithinLimit(
                items.size(), items.stream().mapToLong(item -> item.length).sum());
        call.reserveFootprint(roomFor(items, call.rules()));
        items.forEach(fresh::add);
        serve(call);
        call.complete(size());
    }

    private void requireWithinLimit(int count, long length) {
        if (fresh.resultBytes() + handedOut.resultBytes + length + BYTES_PER_ITEM * (size() + count) > MAX_BYTES) {
            throw new Refusal(Status.TOO_LARGE, "a queue holds at most 2 GiB");
        }
    }

    private void receive(boolean mayWait, Arguments arguments, Invocation call) {
        UUID key = newKey(arguments);
        endAfterLostGrant(arguments, call);
        lend(key, ONE_ITEM, mayWait, call);
    }

    private void receiveMany(boolean mayWait, Arguments arguments, Invocation call) {
        UUID key = newKey(arguments);
        long most = arguments.integer("MOST", 1, LeaseCalls.MOST_ITEMS);
        endAfterLostGrant(arguments, call);
        lend(key, ONE_ITEM + most, mayWait, call);
    }

    private void lend(UUID key, long amount, boolean mayWait, Invocation call) {
        Loan loan = nextLoan(amount, handedOut.returned, fresh.iterator());
        if (loan.count > 0) {
            call.reserveLoan(loan.length, !leases.hasGrants());
        }
        if (loan.count > 0 || mayWait) {
            request(key, amount, call);
        } else {
            call.complete(CommonResults.NULL);
        }
        if (amount > ONE_ITEM) { // Lending is how a full queue drains, so this is no reason to refuse.
            call.chargeUnforeseen((long) HEAP_BYTES_PER_ENTRY * loan.count);
        }
    }

    /** The first of these items, as many as a lease of this amount gets. */
    private static Loan nextLoan(long amount, Collection<Item> older, Iterator<Object> younger) {
        Iterator<Item> returned = older.iterator();
        int count = 0;
        long length = 0;
        while (count < Math.max(1, amount - ONE_ITEM) && (returned.hasNext() || younger.hasNext())) {
            int next = StoredValues.resultLength(returned.hasNext() ? returned.next().stored : younger.next());
            if (count > 0 && length + next > MOST_LEASED_BYTES) {
                break;
            }
            count++;
            length += next;
        }
        return new Loan(count, length);
    }

    private SortedMap<Long, Item> itemsOf(long number) {
        return handedOut.leased.subMap(number, leases.numberAfter(number));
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
        boolean givesOldest = call.rules().givesNamedTakesTheOldest();
        UUID withoutLease = givesOldest ? keyWithoutLease(arguments.at("LEASE")) : null;
        if (withoutLease != null) {
            readKey(arguments);
            arguments.end();
            return removeOldest(withoutLease.getMostSignificantBits(), withoutLease.getLeastSignificantBits(), call);
        }
        LeaseEntry lease = grantIn(arguments);
        if (givesOldest && passesOverItems(lease, call)) {
            throw leaseLost();
        }
        byte[] result = call.reserveResult(resultOfGrant(lease.number()));
        confirm(lease, call);
        return result;
    }

    /** Whether a named confirm with these arguments names no lease, and may leave a record all the same. */
    public boolean mayRecordWithoutLease(ByteReader arguments) {
        return arguments.hasMore() && keyWithoutLease(arguments) != null;
    }

    /** As {@link LeaseCalls#oldestFor} or {@link LeaseCalls#noneFor} made it, or else null. The reader stays where it is. */
    private @Nullable UUID keyWithoutLease(ByteReader argument) {
        Arguments ahead = new Arguments("confirm", argument.duplicate());
        if (!namesKey(ahead)) {
            return null;
        }
        UUID key = readKey(ahead);
        long amount = key.getLeastSignificantBits();
        return amount >= 0 && amount <= ONE_ITEM + LeaseCalls.MOST_ITEMS && leases.withKey(key) == null ? key : null;
    }

    /** Whether it would have got other items, had no other try under its client's name been holding any. */
    private boolean passesOverItems(LeaseEntry lease, Invocation call) {
        SortedMap<Long, Item> own = itemsOf(lease.number());
        if (lease.key() == null
                || own.size() == handedOut.size()
                || !call.isByHolder(lease.key().getMostSignificantBits())) {
            return false;
        }
        NavigableSet<Item> oldest = oldestHandedOut(lease.key().getMostSignificantBits(), lease.amount());
        int count = nextLoan(lease.amount(), oldest, Collections.emptyIterator()).count;
        return !oldest.stream()
                .limit(count)
                .map(Item::place)
                .toList()
                .equals(own.values().stream().map(Item::place).toList());
    }

    /** An amount of 0 only records that there is no item. A miss is not recorded, so its client can try otherwise. */
    private byte[] removeOldest(long holder, long amount, Invocation call) {
        NavigableSet<Item> oldest = oldestHandedOut(holder, amount);
        Loan loan = nextLoan(amount, oldest, fresh.iterator());
        if (amount == 0 && loan.count == 0) {
            return CommonResults.NULL;
        } else if (amount == 0 || loan.count == 0) {
            throw leaseLost();
        }
        call.reserveResult(loan.length + BYTES_AROUND_ITEMS);
        long lastPlace =
                oldest.stream().limit(loan.count).mapToLong(Item::place).max().orElse(0);
        for (Holding holding : List.copyOf(holdingsOf(holder, lastPlace))) {
            end(Objects.requireNonNull(leases.withNumber(holding.number)), call);
        }
        long number = grant(null, amount, call.now());
        byte[] result = resultOfGrant(number);
        confirm(Objects.requireNonNull(leases.withNumber(number)), call);
        return result;
    }

    /** The oldest of the items that have returned or that this holder has, as many as a lease of this amount could get. */
    private NavigableSet<Item> oldestHandedOut(long holder, long amount) {
        long most = Math.max(1, amount - ONE_ITEM);
        NavigableSet<Item> oldest = new TreeSet<>(Comparator.comparingLong(Item::place));
        handedOut.returned.stream().limit(most).forEach(oldest::add);
        for (Holding holding : holdingsOf(holder, Long.MAX_VALUE)) {
            if (oldest.size() == most && holding.place > oldest.last().place) {
                break;
            }
            oldest.addAll(itemsOf(holding.number).values());
            while (oldest.size() > most) {
                oldest.pollLast();
            }
        }
        return oldest;
    }

    /** Those that have an item at or before this place. */
    private NavigableSet<Holding> holdingsOf(long holder, long lastPlace) {
        if (handedOut.leased.isEmpty()) {
            return Collections.emptyNavigableSet();
        }
        NavigableSet<Holding> holdings = handedOut.holdings;
        if (holdings == null) {
            holdings = new TreeSet<>(Holding.ORDER);
            handedOut.holdings = holdings;
            leases.grants().forEach(lease -> noteHolding(lease, true));
        }
        return holdings.subSet(new Holding(holder, 0, 0), true, new Holding(holder, lastPlace, 0), true);
    }

    private void noteHolding(LeaseEntry lease, boolean isHeld) {
        NavigableSet<Holding> holdings = handedOut.holdings;
        if (holdings != null && lease.key() != null) {
            long place = Objects.requireNonNull(handedOut.leased.get(lease.number())).place;
            Holding holding = new Holding(lease.key().getMostSignificantBits(), place, lease.number());
            if (isHeld) {
                holdings.add(holding);
            } else {
                holdings.remove(holding);
            }
        }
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
        noteHolding(lease, false);
        SortedMap<Long, Item> items = itemsOf(lease.number());
        for (Item item : items.values()) {
            handedOut.resultBytes -= StoredValues.resultLength(item.stored);
            handedOut.heapBytes -= ItemList.heapBytesOf(item.stored);
            confirmedHeapBytes += ItemList.heapBytesOf(item.stored);
        }
        items.clear();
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
        long last = lease.number() + nextLoan(lease.amount(), handedOut.returned, fresh.iterator()).count - 1;
        for (long number = lease.number(); number <= last; number++) {
            handedOut.leased.put(
                    number,
                    handedOut.returned.isEmpty()
                            ? counted(number, fresh.removeFirst())
                            : handedOut.returned.pollFirst());
        }
        startAbove(last);
        noteHolding(lease, true);
    }

    @Override
    void takeBack(LeaseEntry lease) {
        noteHolding(lease, false);
        SortedMap<Long, Item> items = itemsOf(lease.number());
        handedOut.returned.addAll(items.values());
        items.clear();
    }

    @Override
    byte[] resultOfGrant(long number) {
        long amount = Objects.requireNonNull(leases.withNumber(number)).amount();
        return amount == ONE_ITEM
                ? numbered(number, Objects.requireNonNull(handedOut.leased.get(number)).stored)
                : numbered(number, itemsOf(number).values(), amount - ONE_ITEM);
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
    public boolean handsToWaiter(String method) {
        return method.equals("put") && leases.firstInLine() != null;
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
