package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.NewShapes;
import io.muster.objects.core.ObjectType;
import io.muster.objects.map.KeyShapes;
import io.muster.objects.map.LiveMap;
import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.state.namespace.PendingShapes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Some of a batch's writes to the objects of one slot, which nobody sees until they are applied. It is an object in that
 * slot, so splits, snapshots, backups, quotas and drops treat it like any other.
 */
public final class StagedWrites implements LiveObject, PendingShapes.Piece {
    public static final DeclaredType TYPE = new DeclaredType("$staged", StagedWrites::new, Map.of());

    /** Its batch is normally applied within milliseconds. After this long, its set is asked whether it ever will be. */
    static final long PATIENCE_MILLIS = 2000;

    static final int BYTES_PER_WRITE = 256;
    private static final int MAX_FAILURE_CHARS = 250;
    private static final byte[] MAP = LiveMap.TYPE.name().getBytes(UTF_8);

    /** Tells this copy from one that a late call stages again after this one has been applied. */
    long ticket;

    byte[] set = {};
    long worker;
    long batch;
    long turn;
    boolean overdue;

    /** How many batches have writes in it. */
    int batches = 1;

    /** By map, for {@link Version5Shapes}. */
    final Map<String, NewShapes> newShapes = new TreeMap<>();

    /** It is 0 in a piece from before version 6 that has no new shapes. */
    long stagedAt;

    /** Null for those that have been made. */
    private final List<@Nullable Write> writes = new ArrayList<>();

    /** The places of the writes that are waiting in a deployed type's object, by their numbers there. */
    private final Map<Long, Integer> running = new HashMap<>();

    private @Nullable String failure;
    private long bytes;

    /**
     * A call with no identity.
     *
     * @param total whether its arguments are those of a combined call
     * @param leads whether none of its own task's writes is before it in the piece
     * @param retried whether it has been begun before, and found no room
     * @param room what is reserved and counted for it, and what it may take when it is made
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Write(boolean total, boolean isPacked, boolean leads, boolean retried, long room, byte[] call) {
        /** Reads what {@link Staging#beginWrite} began. Before forecasts, a node's guess was in place of {@code leads}. */
        static Write read(ByteReader in, LogRules rules) {
            boolean total = in.bool();
            long growth = rules.forecastsStagedWrites() ? 0 : in.natural();
            boolean leads = rules.forecastsStagedWrites() && in.bool();
            int length = in.i32();
            int offset = in.skip(length);
            ByteWriter header = new ByteWriter();
            CallHeader.generated(header, 0, CallHeader.DEFAULT_NAMESPACE, 0, 0, 0, 1, 0, 0);
            ByteWriter call = new ByteWriter(header.size() + length).raw(header.array(), 0, header.size());
            Write write = new Write(
                    total,
                    rules.packsTotals(),
                    leads,
                    false,
                    BYTES_PER_WRITE + Math.max(growth, length),
                    call.raw(in.array(), offset, length).array());
            write.view();
            return write;
        }

        static Write restore(ByteReader in) {
            int flags = in.u8();
            return new Write(
                    (flags & 1) != 0, (flags & 8) != 0, (flags & 2) != 0, (flags & 4) != 0, in.varint(), in.blob());
        }

        void save(ByteWriter out) {
            out.u8((total ? 1 : 0) | (leads ? 2 : 0) | (retried ? 4 : 0) | (isPacked ? 8 : 0))
                    .varint(room)
                    .blob(call);
        }

        Write withRoom(long bytes) {
            return new Write(total, isPacked, leads, retried, bytes, call);
        }

        String method() {
            return total ? Combiner.METHOD : view().method().toString();
        }

        CallView view() {
            return new CallView().wrap(call, 0, call.length);
        }

        long bytes() {
            return Math.max(room, Footprint.ofArray(call.length));
        }
    }

    void add(@Nullable Write write) {
        writes.add(write);
        bytes += write == null ? 0 : write.bytes();
    }

    int size() {
        return writes.size();
    }

    @Override
    public long batch() {
        return batch;
    }

    @Override
    public long turn() {
        return turn;
    }

    @Override
    public Map<String, List<KeyShapes>> writesToMaps() {
        Map<String, List<KeyShapes>> byMap = new LinkedHashMap<>();
        for (Write write : writes) {
            CallView call = write == null || (write.total && !write.isPacked) ? null : write.view();
            if (write != null && call != null && call.type().is(MAP)) {
                byMap.computeIfAbsent(call.name().toString(), _ -> new ArrayList<>(1))
                        .add(new KeyShapes(write.method(), call.arguments().duplicate()));
            }
        }
        return byMap;
    }

    /** The write at this place, if it has yet to be begun. */
    @Nullable
    Write pending(int place) {
        return running.containsValue(place) ? null : writes.get(place);
    }

    void began(int place, long waiter) {
        running.put(waiter, place);
    }

    boolean isRunning() {
        return !running.isEmpty();
    }

    boolean awaits(long waiter) {
        return running.containsKey(waiter);
    }

    void answered(long waiter, byte[] result) {
        ended(running.remove(waiter), result);
    }

    /** The write has had no effect, and is begun again. */
    void putBack(long waiter) {
        int place = running.remove(waiter);
        Write write = Objects.requireNonNull(writes.get(place));
        writes.set(place, new Write(write.total, write.isPacked, write.leads, true, write.room, write.call));
    }

    void ended(int place, byte[] result) {
        Write write = writes.set(place, null);
        if (write == null) {
            return;
        }
        bytes -= write.bytes();
        if (result[0] != Status.OK.code() && failure == null) {
            CallView call = write.view();
            String why = result[0] == Status.WAIT_LIMIT.code()
                    ? "a task's writes cannot wait"
                    : new String(result, 1, result.length - 1, UTF_8);
            failure = describeRefusal(call.type().toString(), call.name().toString(), why);
        }
    }

    public static String describeRefusal(String type, String name, String why) {
        return cut("a task's write to " + type + " '" + cut(name, 60) + "' was refused: " + why, MAX_FAILURE_CHARS);
    }

    private static String cut(String text, int most) {
        return text.codePointCount(0, text.length()) <= most
                ? text
                : text.substring(0, text.offsetByCodePoints(0, most)) + "...";
    }

    /** Why a write was refused. Those behind it are never made. */
    @Nullable
    String failure() {
        return failure;
    }

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        throw TYPE.noSuchMethod(call);
    }

    /** It keeps a timer, by which it is found. */
    @Override
    public void onTime(Context context) {
        overdue = true;
        context.wakeAt(context.now() + (1L << 32));
    }

    /** A restore has dropped the calls that were waiting in objects, so they are made again. */
    @Override
    public void shiftTimes(long millis) {
        running.clear();
        stagedAt += knowsAge() ? millis : 0;
    }

    private boolean knowsAge() {
        return stagedAt != 0 || !newShapes.isEmpty();
    }

    @Override
    public Saved save() {
        ByteWriter head = new ByteWriter()
                .varint(ticket)
                .blob(set)
                .i64(worker)
                .varint(batch)
                .varint(turn);
        head.bool(overdue).text(failure == null ? "" : failure).varint(running.size());
        new TreeMap<>(running).forEach((waiter, place) -> head.varint(waiter).varint(place));
        byte[] tail = saveTail();
        List<@Nullable Write> saved = new ArrayList<>(writes);
        return out -> {
            out.raw(head.toArray()).varint(saved.size());
            for (Write write : saved) {
                out.bool(write != null);
                if (write != null) {
                    write.save(out);
                }
            }
            out.raw(tail);
            return false;
        };
    }

    /** What older formats lack is left out where it can be. */
    private byte[] saveTail() {
        ByteWriter out = new ByteWriter();
        if (knowsAge()) {
            out.varint(batches).signed(stagedAt);
            newShapes.forEach((map, shapes) -> shapes.save(out.text(map)));
        } else if (batches > 1) {
            out.varint(batches);
        }
        return out.toArray();
    }

    @Override
    public void restore(ByteReader in) {
        ticket = in.varint();
        set = in.blob();
        worker = in.i64();
        batch = in.varint();
        turn = in.varint();
        overdue = in.bool();
        String saved = in.text();
        failure = saved.isEmpty() ? null : saved;
        for (int left = in.count(); left > 0; left--) {
            running.put(in.varint(), in.natural());
        }
        for (int left = in.count(); left > 0; left--) {
            add(in.bool() ? Write.restore(in) : null);
        }
        batches = in.hasMore() ? in.natural() : 1;
        stagedAt = in.hasMore() ? in.signed() : 0;
        while (in.hasMore()) {
            newShapes.put(in.text(), NewShapes.restore(in));
        }
    }

    @Override
    public long bytes() {
        return 240 + set.length + 8L * writes.size() + bytes;
    }
}
