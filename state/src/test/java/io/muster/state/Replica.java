package io.muster.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.BuiltInTypes;
import io.muster.objects.ObjectType;
import io.muster.protocol.CallView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A state with an inbox, for telling stories. */
final class Replica {
    static final long FORGET_MILLIS = 120_000;
    static final GroupStates STATES = new GroupStates(
            Stream.<ObjectType>concat(BuiltInTypes.all().stream(), Stream.of(Odd.TYPE, Odd.SYSTEM_TYPE))
                    .toList(),
            FORGET_MILLIS);

    final Inbox inbox = new Inbox();
    GroupState state;
    boolean full;
    private long lastTag;

    Replica() {
        this(STATES.empty(0, Slots.COUNT));
    }

    Replica(GroupState state) {
        this.state = state;
    }

    /** Applies or reads, and returns the call's tag. */
    long send(CallView call) {
        if (call.isRead()) {
            state.read(new Envelope(call, 1, ++lastTag), inbox);
        } else {
            state.apply(new Envelope(call, 1, ++lastTag), full, inbox);
        }
        return lastTag;
    }

    Object call(CallView call) {
        return answer(send(call));
    }

    /** The retry's tag, or 0 if it has to go through the log. */
    long retry(CallView call) {
        return state.answerRetry(new Envelope(call, 2, ++lastTag), inbox) ? lastTag : 0;
    }

    Object answer(long tag) {
        return inbox.answer(tag);
    }

    String message(CallView call) {
        byte[] result = inbox.results.get(send(call));
        return new String(result, 1, result.length - 1, UTF_8);
    }

    Object counter(String name) {
        return call(Caller.reader().call("counter", name, "get"));
    }

    Object range(String method, long generation) {
        return call(Caller.logged().call("$range", Integer.toString(state.start()), method, generation));
    }

    /** Moves both clocks on. */
    void pass(long millis) {
        state.advance(millis, state.clusterTime() + millis, inbox);
    }

    /** Advances whenever the state asks, until it asks no more, and returns how often that was. */
    int idle() {
        int advances = 0;
        for (; state.millisUntilDue() != Long.MAX_VALUE; advances++) {
            pass(state.millisUntilDue());
        }
        return advances;
    }

    Replica restored() {
        return new Replica(restore(drain(state.freeze())));
    }

    long digest() {
        return digestOf(state);
    }

    static long digestOf(GroupState state) {
        GroupState.Image image = state.freeze();
        drain(image);
        return image.digest();
    }

    static List<byte[]> drain(GroupState.Image image) {
        List<byte[]> chunks = new ArrayList<>();
        for (byte[] chunk = image.nextChunk(); chunk != null; chunk = image.nextChunk()) {
            chunks.add(chunk);
        }
        return chunks;
    }

    static GroupState restore(List<byte[]> chunks) {
        GroupState.Restorer restorer = STATES.restorer();
        chunks.forEach(restorer::add);
        return restorer.finish();
    }

    /** A name whose slot is in the upper or the lower half. */
    static String nameIn(boolean upper, String prefix) {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> prefix + i)
                .filter(name -> (Slots.ofName(name) >= Slots.COUNT / 2) == upper)
                .findFirst()
                .orElseThrow();
    }
}
