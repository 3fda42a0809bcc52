package io.muster.node.replica;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What earlier runs were doing when they died. A process that runs out of heap ends with no warning, so each step is noted
 * before it is taken. One death proves nothing, and it takes a second of the same kind straight after it. Even two may have had
 * another cause, so the start after a clean stop tries everything again.
 */
public final class FailedStarts {
    /** How a run ended that was not told to stop. */
    public enum Ending {
        /** Also where nothing is known. */
        FAILED(0),
        OUT_OF_MEMORY(1),
        /** From outside, and not for want of memory. */
        KILLED(2);

        private final byte code;

        Ending(int code) {
            this.code = (byte) code;
        }
    }

    private static final int DEATHS_THAT_PROVE = 2;

    // The layout: the limit that the rest holds for, flags, counts, two amounts of data, and two tables of steps.
    private static final int LIMIT_AT = 0;
    private static final int OVERFULL_AT = 8;
    private static final int STOPPED_AT = 9;
    private static final int ENDING_AT = 10;
    private static final int READING_AT = 11;
    private static final int OVERFULL_DEATHS_AT = 12;
    private static final int LOADING_DEATHS_AT = 16;
    private static final int LOADED_AT = 24;
    private static final int CEILING_AT = 32;
    private static final int UNDER_WAY_AT = 40;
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
        long mark = ~limitBytes; // Version 5 has the plain limit there, and another layout.
        if (note.getLong(LIMIT_AT) != mark) {
            note.put(0, new byte[note.capacity()]);
            note.putLong(LIMIT_AT, mark);
        }
        note.putInt(OVERFULL_DEATHS_AT, note.get(OVERFULL_AT) == 0 ? 0 : note.getInt(OVERFULL_DEATHS_AT) + 1);
        boolean wasStopped = note.get(STOPPED_AT) != 0;
        boolean wasKilled = note.get(ENDING_AT) == Ending.KILLED.code;
        boolean lackedMemory = note.get(ENDING_AT) == Ending.OUT_OF_MEMORY.code;
        boolean wasReading = note.get(READING_AT) != 0;
        note.put(OVERFULL_AT, (byte) 0)
                .put(STOPPED_AT, (byte) 0)
                .put(ENDING_AT, (byte) 0)
                .put(READING_AT, (byte) 0);

        List<Step> earlier = takeSteps(DEATHS_AT, MOST_DEATHS);
        // A step is noted twice while one thread hands it to another.
        List<Step> underWay = takeSteps(UNDER_WAY_AT, MOST_UNDER_WAY);
        List<Step> last = wasKilled ? List.of() : underWay.stream().distinct().toList();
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
        if (wasStopped) {
            forgetCeiling();
        } else if (!lackedMemory || last.stream().anyMatch(earlier::contains)) {
            note.putInt(LOADING_DEATHS_AT, 0);
        } else if (wasReading || !last.isEmpty()) {
            countLoadingDeath();
        }
        note.putLong(LOADED_AT, 0);
    }

    /** No one step is to blame, so the data is too much, whatever it is thought to weigh. Each death takes a quarter off. */
    private void countLoadingDeath() {
        int deaths = note.getInt(LOADING_DEATHS_AT) + 1;
        note.putInt(LOADING_DEATHS_AT, deaths);
        if (deaths >= DEATHS_THAT_PROVE) {
            note.putLong(CEILING_AT, Math.min(ceilingBytes(), note.getLong(LOADED_AT)) / 4 * 3);
        }
    }

    /** Says how the last run ended, before the next one reads the note. */
    public static void noteEnding(ByteBuffer note, Ending ending) {
        note.put(ENDING_AT, ending.code);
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

    /** The most data that a start may load, if earlier ones ran out of memory with more. */
    long ceilingBytes() {
        long bytes = note.getLong(CEILING_AT);
        return bytes == 0 ? Long.MAX_VALUE : bytes;
    }

    void forgetCeiling() {
        note.putLong(CEILING_AT, 0).putInt(LOADING_DEATHS_AT, 0);
    }

    void noteLoaded(long bytes) {
        note.putLong(LOADED_AT, bytes);
    }

    /** Reading the folder takes memory between the steps too. */
    void read(Runnable folder) {
        note.put(READING_AT, (byte) 1);
        folder.run();
        note.put(READING_AT, (byte) 0);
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
