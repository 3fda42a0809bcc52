package io.muster.node.relay;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;

/**
 * The batchers' answers that are bulk, while they wait for a relay to write them. Those in a row that share an array pay for
 * it once.
 */
final class LongAnswers {
    private final Credits room;
    private final Deque<Answer> line = new ArrayDeque<>();

    @SuppressWarnings("ArrayRecordComponent")
    private record Answer(long tag, byte[] result) {}

    LongAnswers(Credits room) {
        this.room = room;
    }

    boolean isEmpty() {
        return line.isEmpty();
    }

    /** Returns false, having kept nothing, if there is no room to spare. */
    boolean tryAdd(long tag, byte[] result) {
        boolean isPaid = !line.isEmpty() && line.getLast().result == result;
        return (isPaid || room.tryGrant(result.length, Fill.HALF)) && line.add(new Answer(tag, result));
    }

    void takeOne(BiConsumer<Long, byte[]> sender) {
        Answer first = line.remove();
        if (line.isEmpty() || line.getFirst().result != first.result) {
            room.giveBack(first.result.length);
        }
        sender.accept(first.tag, first.result);
    }
}
