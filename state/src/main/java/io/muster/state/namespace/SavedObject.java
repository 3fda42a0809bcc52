package io.muster.state.namespace;

import io.muster.objects.core.LiveObject;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Hashes;
import io.muster.state.core.SnapshotFormat;
import io.muster.state.table.SavedItem;

/** An object's saved state, followed by its timer and waiters. */
final class SavedObject implements SavedItem {
    private static final Alarm[] NO_ALARMS = {};
    private static final long[] NO_TIMES = {};

    private final long namespace;
    private final StoredObject object;
    private final LiveObject.Saved state;
    private final Alarm[] alarms;

    /** Copied, as the only thing about an alarm that can change. */
    private final long[] times;

    private boolean started;
    private boolean hasParts = true;
    private int nextAlarm;
    private long digest;

    SavedObject(long namespace, StoredObject object) {
        this.namespace = namespace;
        this.object = object;
        state = object.live.save();
        alarms = object.waits == null ? NO_ALARMS : alarmsOf(object.waits);
        times = alarms.length == 0 ? NO_TIMES : new long[alarms.length];
        for (int i = 0; i < alarms.length; i++) {
            times[i] = alarms[i].time;
        }
    }

    @Override
    public boolean writeNext(ByteWriter out, ResultWriter writer) {
        int from = out.size();
        if (!started) {
            started = true;
            out.u8(SnapshotFormat.OBJECT).varint(namespace);
            out.text(object.live.type().name()).blob(object.name);
        }
        if (hasParts) {
            int section = out.u8(SnapshotFormat.PART).beginSection();
            hasParts = state.writePart(out);
            out.endSection(section);
        } else {
            writeAlarm(out, alarms[nextAlarm], times[nextAlarm]);
            nextAlarm++;
        }
        digest = Hashes.chain(digest, Hashes.ofMany(out.array(), from, out.size() - from));
        return hasParts || nextAlarm < alarms.length;
    }

    @Override
    public long digest() {
        return digest;
    }

    @Override
    public long keptBytes() {
        return state.keptBytes();
    }

    @Override
    public boolean isSpoilt() {
        return state.isSpoilt();
    }

    @Override
    public void abandon() {
        if (hasParts) {
            state.abandon();
        }
    }

    private static Alarm[] alarmsOf(Waits waits) {
        int waiters = waits.waiterCount();
        Alarm[] alarms = waits.waiters().toArray(new Alarm[waiters + (waits.timer == null ? 0 : 1)]);
        if (waits.timer != null) {
            alarms[waiters] = waits.timer;
        }
        return alarms;
    }

    private static void writeAlarm(ByteWriter out, Alarm alarm, long time) {
        if (!(alarm instanceof Waiter waiter)) {
            out.u8(SnapshotFormat.TIMER).varint(alarm.number).varint(time);
            return;
        }
        out.u8(SnapshotFormat.WAITER).varint(waiter.number).varint(time == GroupClocks.NEVER ? 0 : time + 1);
        if (waiter.client == null) {
            out.u8(CallHeader.UNRECORDED);
        } else {
            out.u8(waiter.client.kind()).blob(waiter.client.name).varint(waiter.sequence);
        }
    }
}
