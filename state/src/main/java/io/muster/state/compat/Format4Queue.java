package io.muster.state.compat;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.SHRINKS;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.Waiters;
import io.muster.objects.leases.ItemList;
import io.muster.objects.leases.Lessor;
import io.muster.objects.leases.LiveQueue;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import java.util.Map;

/** The queue of releases up to 0.4.0, whose {@code take} removed an item at once. */
final class Format4Queue implements Format4Lessor {
    static final DeclaredType TYPE = new DeclaredType(
            "queue",
            Format4Queue::new,
            Map.of("put", GROWS, "size", READS, "take", SHRINKS, "poll", SHRINKS, "peek", READS));

    private static final long MAX_BYTES = 2L << 30;
    private static final int HEAP_BYTES_PER_ITEM = 48;
    private static final int ITEM = 1;
    private static final int TAKER = 2;

    private final Waiters takers = new Waiters();
    private final ItemList items = new ItemList();
    private long removedHeapBytes;

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        if (call.method().equals("put")) {
            put(arguments, call);
            call.complete(items.size());
            return;
        }
        arguments.end();
        switch (call.method()) {
            case "size" -> call.complete(items.size());
            case "peek" -> call.complete(StoredValues.result(items.first()));
            case "poll" -> call.complete(items.size() == 0 ? CommonResults.NULL : remove(call));
            case "take" -> {
                if (items.size() == 0) {
                    takers.add(call.park());
                } else {
                    call.complete(remove(call));
                }
            }
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    private void put(Arguments arguments, Invocation call) {
        byte[] item = arguments.presentValue("VALUE");
        arguments.end();
        if (takers.size() > 0) {
            call.wake(takers.removeFirst(), item);
        } else if (items.resultBytes() + HEAP_BYTES_PER_ITEM * (items.size() + 1L) + item.length > MAX_BYTES) {
            throw new Refusal(Status.TOO_LARGE, "a queue holds at most 2 GiB");
        } else {
            call.reserve(HEAP_BYTES_PER_ITEM + item.length);
            items.add(item);
        }
    }

    private byte[] remove(Invocation call) {
        byte[] item = call.reserveResult(StoredValues.result(items.first()));
        removedHeapBytes += ItemList.heapBytesOf(items.removeFirst());
        return item;
    }

    @Override
    public Lessor upgraded() {
        return new LiveQueue(items);
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        takers.remove(waiter);
        return true;
    }

    @Override
    public Saved save() {
        long removedBefore = removedHeapBytes;
        RecordRuns records = items.saveTo(new RecordRuns(), ITEM).add(TAKER, takers.toArray());
        return ItemList.keeping(records, () -> removedHeapBytes - removedBefore);
    }

    @Override
    public void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case ITEM -> items.add(part.blob());
                case TAKER -> takers.add(part.varint());
                default -> throw RecordRuns.unknown(tag);
            }
        });
    }

    @Override
    public long bytes() {
        return 56 + items.heapBytes() + takers.bytes();
    }
}
