package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.apply.Turns;
import io.muster.state.core.Slots;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Raises some runs' turns in all groups at once, and adds up their records. Each slot counts once, however groups split. */
final class TurnRound {
    /** A run that has drawn its turn, and whose first call without a record has this number. */
    static final class Takeover {
        final long tag;
        final byte[] name;
        private final long turn;
        private final long number;
        private final long inheritedFloor;
        private long records;
        private byte @Nullable [] refusal;

        Takeover(long tag, byte[] name, long turn, long number, long inheritedFloor) {
            this.tag = tag;
            this.name = name;
            this.turn = turn;
            this.number = number;
            this.inheritedFloor = inheritedFloor;
        }

        /** For its client, once the round has ended. */
        byte[] result() {
            return refusal != null ? refusal : Values.result(new long[] {turn, records});
        }

        private void add(long answer) {
            if (answer >= 0) {
                records += answer;
            } else if (refusal == null || Status.of(refusal[0]) == Status.NO_ROOM) { // The others are final.
                refusal = Turns.refusal(Status.of((int) -answer), new String(name, StandardCharsets.UTF_8));
            }
        }
    }

    private final BatcherPort port;
    private final long namespace;
    private final List<Takeover> takeovers;
    private final Runnable stuck;
    private final Runnable ended;
    private final ByteWriter arguments = new ByteWriter();
    private int unanswered;

    TurnRound(BatcherPort port, long namespace, List<Takeover> takeovers, Runnable stuck, Runnable ended) {
        this.port = port;
        this.namespace = namespace;
        this.takeovers = takeovers;
        this.stuck = stuck;
        this.ended = ended;
        for (Takeover each : takeovers) {
            List.of(each.name, each.turn, each.number, each.inheritedFloor)
                    .forEach(value -> Values.write(arguments, value));
        }
    }

    static ByteWriter callAt(long namespace, int slot, String method) {
        ByteWriter call = new ByteWriter();
        CallHeader.unrecorded(call, CallHeader.LOGGED, namespace);
        return Operation.begin(call, Operation.RANGE_TYPE, Integer.toString(slot), method);
    }

    static long[] vectorIn(byte[] result) {
        return (long[]) Objects.requireNonNull(Values.read(new ByteReader(result, 1, result.length - 1)));
    }

    /** The ids, which rise, may lack those of groups that have lately split off. */
    void begin(int[] groupIds) {
        int from = 0;
        for (int id : groupIds) {
            if (from < id && id < Slots.COUNT) {
                raise(from, id);
                from = id;
            }
        }
        raise(from, Slots.COUNT);
    }

    private void raise(int from, int to) {
        ByteWriter call = callAt(namespace, from, Turns.RAISE);
        Values.write(call, to);
        unanswered++;
        port.call(call.raw(arguments.array(), 0, arguments.size()), stuck, result -> onAnswer(result, to));
    }

    private void onAnswer(byte[] result, int to) {
        if (Status.of(result[0]) == Status.OK) {
            long[] answers = vectorIn(result);
            for (int i = 0; i < takeovers.size(); i++) {
                takeovers.get(i).add(answers[i + 1]);
            }
            if (answers[0] < to) {
                raise((int) answers[0], to);
            }
        } else {
            takeovers.forEach(each -> each.refusal = result);
        }
        if (--unanswered == 0) {
            ended.run();
        }
    }
}
