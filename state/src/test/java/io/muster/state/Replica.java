package io.muster.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.BuiltInTypes;
import io.muster.objects.compat.LogRules;
import io.muster.objects.core.ObjectType;
import io.muster.protocol.CallView;
import io.muster.protocol.NdArray;
import io.muster.state.api.GroupState;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A state with an inbox, for telling stories. */
public final class Replica {
    public static final long FORGET_MILLIS = 120_000;
    static final GroupStates STATES = new GroupStates(
            Stream.<ObjectType>concat(BuiltInTypes.all().stream(), Stream.of(Odd.TYPE, Odd.SYSTEM_TYPE))
                    .toList(),
            FORGET_MILLIS);

    public final Inbox inbox = new Inbox();
    private final GroupStates states;
    public GroupState state;
    public boolean full;
    private long lastTag;
    private LogRules rules = LogRules.CURRENT;

    public Replica() {
        this(STATES.empty(0, Slots.COUNT));
    }

    public Replica(GroupState state) {
        this(STATES, state);
    }

    public Replica(GroupStates states) {
        this(states, states.empty(0, Slots.COUNT));
    }

    public Replica(GroupStates states, GroupState state) {
        this.states = states;
        this.state = state;
    }

    /** Has later entries follow these rules, also after a reload. */
    public Replica under(LogRules newRules) {
        rules = newRules;
        state.allow(Room.UNLIMITED.under(rules));
        return this;
    }

    /** Applies or reads, and returns the call's tag. */
    public long send(CallView call) {
        if (call.isRead()) {
            state.read(new Envelope(call, 1, ++lastTag), inbox);
        } else {
            state.apply(new Envelope(call, 1, ++lastTag), full, inbox);
        }
        return lastTag;
    }

    public Object call(CallView call) {
        return answer(send(call));
    }

    /** The retry's tag, or 0 if it has to go through the log. */
    public long retry(CallView call) {
        return state.answerRetry(new Envelope(call, 2, ++lastTag), inbox) ? lastTag : 0;
    }

    public Object answer(long tag) {
        return inbox.answer(tag);
    }

    public String message(CallView call) {
        byte[] result = inbox.results.get(send(call));
        return new String(result, 1, result.length - 1, UTF_8);
    }

    public Object counter(String name) {
        return call(Caller.reader().call("counter", name, "get"));
    }

    public Object range(String method, long generation) {
        return call(Caller.logged().call("$range", Integer.toString(state.start()), method, generation));
    }

    /** Moves both clocks on. */
    public void pass(long millis) {
        state.advance(millis, state.clusterTime() + millis, inbox);
    }

    /** Advances whenever the state asks, until it asks no more, and returns how often that was. */
    public int idle() {
        int advances = 0;
        for (; state.view().millisUntilDue() != Long.MAX_VALUE; advances++) {
            pass(state.view().millisUntilDue());
        }
        return advances;
    }

    /** An array that takes a hundred times its bytes once it has been merged into a new key, since its blocks are so short. */
    public static NdArray bulky(int heapBytes) {
        int heapBytesPerBlock = 295;
        long[] ones = new long[2 * Math.ceilDiv(heapBytes, heapBytesPerBlock)];
        Arrays.fill(ones, 1);
        return NdArray.from(ones).inBlocksOf(2);
    }

    public Replica restored() {
        return new Replica(states, loaded()).under(rules);
    }

    /** Replaces the state by what a snapshot of it gives. */
    public void reload() {
        state = loaded();
        under(rules);
    }

    /** What fitted a node must fit it after a restart. */
    private GroupState loaded() {
        GroupState loaded = restore(states, drain(state.freeze()));
        assertThat(loaded.view().bytes())
                .as("its weight once loaded")
                .isLessThanOrEqualTo(state.view().bytes());
        return loaded;
    }

    public long digest() {
        return digestOf(state);
    }

    public static long digestOf(GroupState state) {
        GroupState.Snapshot snapshot = state.freeze();
        drain(snapshot);
        return snapshot.digest();
    }

    public static List<byte[]> drain(GroupState.Snapshot snapshot) {
        List<byte[]> chunks = new ArrayList<>();
        for (byte[] chunk = snapshot.nextChunk(); chunk != null; chunk = snapshot.nextChunk()) {
            chunks.add(chunk);
        }
        return chunks;
    }

    public static GroupState restore(List<byte[]> chunks) {
        return restore(STATES, chunks);
    }

    private static GroupState restore(GroupStates states, List<byte[]> chunks) {
        GroupState.Restorer restorer = states.restorer();
        chunks.forEach(restorer::add);
        return restorer.finish();
    }

    /** A name whose slot is in the upper or the lower half. */
    public static String nameIn(boolean upper, String prefix) {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> prefix + i)
                .filter(name -> (Slots.ofName(name) >= Slots.COUNT / 2) == upper)
                .findFirst()
                .orElseThrow();
    }
}
