package io.muster.ext.redis;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import io.muster.state.core.Slots;

/**
 * A pipeline's commands on many slots, which take effect together by a two-phase commit. This writes its operations:
 *
 * <ol>
 *   <li>{@link #open} makes a record of the wave in its home slot, before anything is locked.
 *   <li>{@link #hold} locks each slot, and leaves its commands there.
 *   <li>{@link #decide} says how many commands count, from the first on. All of those have been held.
 *   <li>{@link #run} runs a slot's commands that count, and unlocks it.
 *   <li>{@link #close} removes the record, once every command that counts has run.
 * </ol>
 *
 * The commands take effect at the decision, since nobody can look at their keys from before it until they have run. If the
 * caller is slow or dead, primaries {@link #settle} the wave. The first decision stands, and without a record none counts.
 */
public record Wave(long id, int home) {
    public static final String TYPE = "@wave";
    public static final int MOST_COMMANDS = 256;
    public static final int MOST_BYTES = 64 << 10;

    /** For the home slot, as the slot of {@link #settle}. */
    static final int ALL_SLOTS = Slots.COUNT;

    static Wave read(ByteReader in) {
        return new Wave(in.i64(), in.upTo(Slots.COUNT - 1));
    }

    /** Whether the replies to a slot's commands are sure to be short, if the objects that they show are small. */
    public static boolean takes(RedisScript.Step step) {
        return !step.command().onlyReads() || step.words().length <= 3;
    }

    /** Gives whether there was room. */
    public ByteWriter open(long[] slots) {
        ByteWriter out = operation(home, "open");
        PackedLongs.write(out, slots);
        return out;
    }

    /** Gives whether the slot is now held. It never waits, so waves cannot deadlock. */
    public ByteWriter hold(int slot, long[] places, RedisScript script) {
        ByteWriter out = operation(slot, "hold");
        PackedLongs.write(out, places);
        script.write(out);
        return out;
    }

    /** Gives how many count, which is 0 if the wave has been given up. */
    public ByteWriter decide(int count) {
        return operation(home, "decide").varint(count);
    }

    /** Gives a list of the commands' replies, or null if those were left for too long after others had run them. */
    public ByteWriter run(int slot, int count) {
        return operation(slot, "run").varint(count);
    }

    public ByteWriter close() {
        return operation(home, "close");
    }

    /** Gives what is left to do for the slot, as {@code Reminder} wants it. */
    ByteWriter settle(int slot) {
        return operation(home, "settle").varint(slot);
    }

    /** As {@link #run}, but leaves the replies for the wave's caller. */
    ByteWriter finish(int slot, int count) {
        return operation(slot, "finish").varint(count);
    }

    private ByteWriter operation(int slot, String method) {
        return new ByteWriter()
                .text(TYPE)
                .blob(Slots.nameIn(slot, "wave"))
                .text(method)
                .i64(id)
                .varint(home);
    }
}
