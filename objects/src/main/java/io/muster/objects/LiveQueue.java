package io.muster.objects;

import static io.muster.objects.ObjectType.Effect.GROWS;
import static io.muster.objects.ObjectType.Effect.READS;
import static io.muster.objects.ObjectType.Effect.UPDATES;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Items and takers, each first come, first served. */
final class LiveQueue implements LiveObject {
    static final DeclaredType TYPE = new DeclaredType(
            "queue",
            LiveQueue::new,
            Map.of("put", GROWS, "size", READS, "take", UPDATES, "poll", UPDATES, "peek", READS));

    private static final long MAX_BYTES = 2L << 30;
    private static final int HEAP_BYTES_PER_ITEM = 48;
    private static final int ITEM = 1;
    private static final int TAKER = 2;

    private final Waiters takers = new Waiters();
    private @Nullable Link oldest;
    private @Nullable Link newest;
    private int size;
    private long itemBytes;

    /** A link is set once and never undone, so the oldest link and a count are a snapshot. */
    private static final class Link {
        final byte[] result;

        @Nullable
        Link next;

        Link(byte[] result) {
            this.result = result;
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
            case "peek" -> call.complete(oldest == null ? Results.NULL : oldest.result);
            case "poll" -> call.complete(oldest == null ? Results.NULL : remove(oldest));
            case "take" -> {
                if (oldest == null) {
                    takers.add(call.park());
                } else {
                    call.complete(remove(oldest));
                }
            }
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    private void put(Arguments arguments, Context context) {
        byte[] item = arguments.presentValue("VALUE");
        arguments.end();
        if (takers.size() > 0) {
            context.wake(takers.removeFirst(), item);
        } else if (itemBytes + HEAP_BYTES_PER_ITEM + item.length > MAX_BYTES) {
            throw new Refusal(Status.TOO_LARGE, "a queue holds at most 2 GiB");
        } else {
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
        itemBytes += HEAP_BYTES_PER_ITEM + item.length;
    }

    private byte[] remove(Link first) {
        oldest = first.next;
        if (oldest == null) {
            newest = null;
        }
        size--;
        itemBytes -= HEAP_BYTES_PER_ITEM + first.result.length;
        return first.result;
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        takers.remove(waiter);
        return true;
    }

    @Override
    public Saved save() {
        Iterator<Link> links = Stream.iterate(oldest, link -> link.next).iterator();
        return new Records()
                .add(ITEM, size, (out, index) -> out.blob(links.next().result))
                .add(TAKER, takers.toArray());
    }

    @Override
    public void restore(ByteReader part) {
        Records.read(part, tag -> {
            switch (tag) {
                case ITEM -> append(part.blob());
                case TAKER -> takers.add(part.varint());
                default -> throw Records.unknown(tag);
            }
        });
    }

    @Override
    public long bytes() {
        return 40 + itemBytes + takers.bytes();
    }
}
