package io.muster.node.replica;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What earlier runs were doing when they died. A process that runs out of heap ends with no warning, so each step is noted
 * before it is taken. A kill looks the same, so one death proves nothing, and it takes a second of the same kind straight after it.
 * Even two may have been kills, so the start after a clean stop tries every step again.
 */
public final class FailedStarts {
    private static final int DEATHS_THAT_PROVE = 2;

    // The layout: the limit that the rest holds for, two flags, a count, and two tables of steps.
    private static final int LIMIT_AT = 0;
    private static final int OVERFULL_AT = 8;
    private static final int STOPPED_AT = 9;
    private static final int OVERFULL_DEATHS_AT = 12;
    private static final int UNDER_WAY_AT = 16;
    private static final int MOST_UNDER_WAY = 16;
    private static final int STEP_BYTES = 2 * Long.BYTES;
    private static final int DEATHS_AT = UNDER_WAY_AT + MOST_UNDER_WAY * STEP_BYTES;
    private static final int MOST_DEATHS = 224;

    /** A step's place is never 0, which marks a free row. */
    private record Step(long group, long place) {}

    private final ByteBuffer note;
    private final Set<Integer> fatalGroups = new TreeSet<>();

    /** Another limit means another heap, on which everything is tried again. */
    FailedStarts(ByteBuffer note, long limitBytes) {
        this.note = note;
        if (note.getLong(LIMIT_AT) != limitBytes) {
            note.put(0, new byte[note.capacity()]);
            note.putLong(LIMIT_AT, limitBytes);
        }
        note.putInt(OVERFULL_DEATHS_AT, note.get(OVERFULL_AT) == 0 ? 0 : note.getInt(OVERFULL_DEATHS_AT) + 1);
        boolean wasStopped = note.get(STOPPED_AT) != 0;
        note.put(OVERFULL_AT, (byte) 0).put(STOPPED_AT, (byte) 0);

        List<Step> earlier = takeSteps(DEATHS_AT, MOST_DEATHS);
        // A step is noted twice while one thread hands it to another.
        List<Step> last =
                takeSteps(UNDER_WAY_AT, MOST_UNDER_WAY).stream().distinct().toList();
        List<Step> deaths = new ArrayList<>(earlier);
        deaths.removeIf(death -> !last.contains(death) && Collections.frequency(earlier, death) < DEATHS_THAT_PROVE);
        deaths.addAll(last);
        if (wasStopped) {
            deaths.clear();
        }
        List<Step> latest = deaths.subList(Math.max(0, deaths.size() - MOST_DEATHS), deaths.size());
        for (int row = 0; row < latest.size(); row++) {
            Step death = latest.get(row);
            put(DEATHS_AT + row * STEP_BYTES, death.group, death.place);
            if (Collections.frequency(latest, death) >= DEATHS_THAT_PROVE) {
                fatalGroups.add((int) death.group);
            }
        }
    }

    /** The process has been told to stop, so no step is to blame for its end. Any thread may say so. */
    public static void noteStop(ByteBuffer note) {
        note.put(STOPPED_AT, (byte) 1);
    }

    /** Whether runs have died again and again at one step of this group. */
    boolean isFatal(int group) {
        return fatalGroups.contains(group);
    }

    /** Whether the latest runs all ended while they held too much, or had left groups out for that. */
    boolean wereOverfull() {
        return note.getInt(OVERFULL_DEATHS_AT) >= DEATHS_THAT_PROVE;
    }

    void noteOverfull(boolean overfull) {
        note.put(OVERFULL_AT, (byte) (overfull ? 1 : 0));
    }

    /** Any thread may take a step. One that throws stays noted. */
    void take(int group, long place, Runnable step) {
        int row = begin(group, place);
        step.run();
        end(row);
    }

    /** Returns what to give {@link #end}. The place is an entry's index, or the negative number of a snapshot's chunk. */
    synchronized int begin(int group, long place) {
        int row = 0;
        while (row < MOST_UNDER_WAY - 1 && note.getLong(UNDER_WAY_AT + row * STEP_BYTES) != 0) {
            row++;
        }
        put(UNDER_WAY_AT + row * STEP_BYTES, group, place);
        return row;
    }

    synchronized void end(int row) {
        note.putLong(UNDER_WAY_AT + row * STEP_BYTES, 0);
    }

    private void put(int at, long group, long place) {
        note.putLong(at + Long.BYTES, group).putLong(at, place);
    }

    private List<Step> takeSteps(int tableAt, int rows) {
        List<Step> steps = new ArrayList<>();
        for (int at = tableAt; at < tableAt + rows * STEP_BYTES; at += STEP_BYTES) {
            if (note.getLong(at) != 0) {
                steps.add(new Step(note.getLong(at + Long.BYTES), note.getLong(at)));
                note.putLong(at, 0);
            }
        }
        return steps;
    }
}
