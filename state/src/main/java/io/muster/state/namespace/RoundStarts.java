package io.muster.state.namespace;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.state.core.GroupClocks;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** When the current rounds of one namespace's most recently used objects began. It is only for monitoring. */
public final class RoundStarts {
    private static final int OBJECTS_KEPT = 256;
    private static final int OBJECTS_SAVED = 32;
    private static final long BYTES_PER_OBJECT = 128;

    private final SequencedMap<Long, Start> byKey = new LinkedHashMap<>(2);

    /** An instant, by {@link GroupClocks#steadyTime} and by the clock that stands still in an outage. */
    public record Moment(long time, long groupTime) {
        private static void write(@Nullable Moment moment, ByteWriter out) {
            out.bool(moment != null);
            if (moment != null) {
                out.signed(moment.time).signed(moment.groupTime);
            }
        }

        private static @Nullable Moment read(ByteReader in) {
            return in.bool() ? new Moment(in.signed(), in.signed()) : null;
        }
    }

    /** The name is that of the object, and is empty unless somebody has arrived. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Start(
            @Nullable Moment lastRelease, @Nullable Moment firstArrival, byte[] name) {}

    public void noteFirstArrival(long key, byte[] name, GroupClocks clocks) {
        Start old = byKey.get(key);
        put(key, new Start(old == null ? null : old.lastRelease, new Moment(clocks.steadyTime(), clocks.now), name));
    }

    /** Returns when the round began: at the object's last release, or else at its first arrival. */
    public @Nullable Moment noteRelease(long key, Moment now) {
        Start old = byKey.get(key);
        put(key, new Start(now, null, new byte[0]));
        return old == null ? null : old.lastRelease == null ? old.firstArrival : old.lastRelease;
    }

    /** The same for an object that has only one round. */
    public @Nullable Moment noteOnlyRelease(long key) {
        Start old = byKey.remove(key);
        return old == null ? null : old.firstArrival;
    }

    /** In {@link GroupClocks#steadyTime}, or {@link Waits#UNKNOWN}. */
    public long firstArrivalAt(long key) {
        Start start = byKey.get(key);
        return start == null || start.firstArrival == null ? Waits.UNKNOWN : start.firstArrival.time;
    }

    /** The objects at which somebody has arrived since their last release, by key. That may have been undone since. */
    public List<Map.Entry<Long, StoredObject>> begunIn(NamespaceState space) {
        return byKey.entrySet().stream()
                .filter(entry -> entry.getValue().firstArrival != null)
                .map(entry -> {
                    byte[] name = entry.getValue().name;
                    StoredObject object = space.objects.find(entry.getKey(), name, 0, name.length);
                    return object == null ? null : Map.entry(entry.getKey(), object);
                })
                .filter(Objects::nonNull)
                .toList();
    }

    private void put(long key, Start start) {
        byKey.putLast(key, start);
        if (byKey.size() > OBJECTS_KEPT) {
            byKey.pollFirstEntry();
        }
    }

    long bytes() {
        return BYTES_PER_OBJECT * byKey.size();
    }

    void splitOff(long firstKey, RoundStarts upper) {
        byKey.forEach((key, start) -> {
            if (key >= firstKey) {
                upper.byKey.put(key, start);
            }
        });
        byKey.keySet().removeAll(upper.byKey.keySet());
    }

    void write(ByteWriter out) {
        int saved = Math.min(OBJECTS_SAVED, byKey.size());
        out.varint(saved);
        byKey.entrySet().stream().skip(byKey.size() - saved).forEach(entry -> {
            out.i64(entry.getKey());
            Moment.write(entry.getValue().lastRelease, out);
            Moment.write(entry.getValue().firstArrival, out);
            out.blob(entry.getValue().name);
        });
    }

    void restore(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            put(in.i64(), new Start(Moment.read(in), Moment.read(in), in.blob()));
        }
    }
}
