package io.muster.objects.simple;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.SHRINKS;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.Waiters;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Items and takers, each first come, first served. */
public final class LiveQueue implements LiveObject {
    public static final DeclaredType TYPE = new DeclaredType(
            "queue",
            LiveQueue::new,
            Map.of("put", GROWS, "size", READS, "take", SHRINKS, "poll", SHRINKS, "peek", READS));

    private static final long MAX_BYTES = 2L << 30;
    private static final int HEAP_BYTES_PER_ITEM = 48;
    private static final int HEAP_BYTES_PER_LINK = 24;
    private static final int ITEM = 1;
    private static final int TAKER = 2;

    private final Waiters takers = new Waiters();
    private @Nullable Link oldest;
    private @Nullable Link newest;
    private int size;

    /** Toward the limit, so the same on every replica. */
    private long itemBytes;

    // The heap of all items that were ever added, and removed.
    private long addedBytes;
    private long removedBytes;

    /** A link is set once and never undone, so the oldest link and a count are a snapshot. */
    private static final class Link {
        final Object stored;

        @Nullable
        Link next;

        Link(byte[] result) {
            stored = StoredValues.of(result);
        }

        long heapBytes() {
            return HEAP_BYTES_PER_LINK + StoredValues.heapBytes(stored);
        }
    }

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        if (call.method().equals("put")) {
            put(arguments, call);
            call.complete(size);
            return;
        }
        arguments.end();
        switch (call.method()) {
            case "size" -> call.complete(size);
            case "peek" -> call.complete(oldest == null ? CommonResults.NULL : StoredValues.result(oldest.stored));
            case "poll" -> call.complete(oldest == null ? CommonResults.NULL : remove(oldest, call));
            case "take" -> {
                if (oldest == null) {
                    takers.add(call.park());
                } else {
                    call.complete(remove(oldest, call));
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
        } else if (itemBytes + HEAP_BYTES_PER_ITEM + item.length > MAX_BYTES) {
            throw new Refusal(Status.TOO_LARGE, "a queue holds at most 2 GiB");
        } else {
            call.reserve(HEAP_BYTES_PER_ITEM + item.length);
            append(item);
        }
    }

    private void append(byte[] item) {
        Link link = new Link(item);
        if (newest == null) {
            oldest = link;
        } else {
            newest.next = link;
        }
        newest = link;
        size++;
        addedBytes += link.heapBytes();
        itemBytes += HEAP_BYTES_PER_ITEM + item.length;
    }

    private byte[] remove(Link first, Invocation call) {
        byte[] item = call.reserveResult(StoredValues.result(first.stored));
        oldest = first.next;
        if (oldest == null) {
            newest = null;
        }
        size--;
        itemBytes -= HEAP_BYTES_PER_ITEM + StoredValues.resultLength(first.stored);
        removedBytes += first.heapBytes();
        return item;
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        takers.remove(waiter);
        return true;
    }

    @Override
    public Saved save() {
        Iterator<Link> links = Stream.iterate(oldest, link -> link.next).iterator();
        RecordRuns records = new RecordRuns()
                .add(ITEM, size, (out, index) -> out.blob(StoredValues.result(links.next().stored)))
                .add(TAKER, takers.toArray());
        long removedBefore = removedBytes;
        return new Saved() {
            @Override
            public boolean writePart(ByteWriter out) {
                return records.writePart(out);
            }

            @Override
            public long keptBytes() {
                return removedBytes - removedBefore;
            }
        };
    }

    @Override
    public void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case ITEM -> append(part.blob());
                case TAKER -> takers.add(part.varint());
                default -> throw RecordRuns.unknown(tag);
            }
        });
    }

    @Override
    public long bytes() {
        return 56 + addedBytes - removedBytes + takers.bytes();
    }
}
