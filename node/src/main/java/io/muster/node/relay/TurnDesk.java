package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.objects.core.Arguments;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallNumber;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.protocol.Values;
import io.muster.state.apply.Turns;
import io.muster.state.core.Slots;
import io.muster.state.records.NamedWorker;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Answers a relay's clients' {@link TurnCalls}, by the groups' {@link Turns}. It makes one {@link TurnRound} at a time in each
 * namespace, so the takeovers that come meanwhile share the next. The relay's thread owns it.
 */
final class TurnDesk {
    /** Clients beyond this are told to send again. It is reached only while some group is not answering. */
    private static final int MOST_UNDER_WAY = 1 << 15;

    /** Keeps a round's calls small, and quick to apply. */
    private static final int BYTES_PER_ROUND = 16 << 10;

    private static final int BYTES_BESIDE_NAME = 12;
    private static final int REMEMBERED_CHOOSERS = 1024;

    record Worker(long namespace, String name) {}

    private final BatcherPort port;
    private final Supplier<int[]> groupIds;
    private final EraChecks eraChecks;
    private final RivalRuns rivals;

    /** The takeovers that have drawn their turns, for each namespace in which a round is under way. */
    private final Map<Long, Deque<TurnRound.Takeover>> waiting = new HashMap<>();

    /** A name is kept for chosen numbers for good, so its later calls need not ask. */
    private final SequencedSet<Worker> choosers = new LinkedHashSet<>();

    private int underWay;

    TurnDesk(BatcherPort port, Supplier<int[]> groupIds, EraChecks eraChecks, LongSupplier nowMillis) {
        this.port = port;
        this.groupIds = groupIds;
        this.eraChecks = eraChecks;
        rivals = new RivalRuns(port, nowMillis, this::answer);
    }

    /**
     * Keeps none of the call's bytes. It is answered through the port. Returns the groups whose eras the answer is to name, so that
     * its worker notices any that has gone back.
     */
    int[] accept(CallView call, long tag, BooleanSupplier isGone) {
        String method = call.method().toString();
        Arguments arguments = new Arguments(method, call.arguments());
        byte[] name = call.name().toArray();

        underWay++;
        try {
            if (method.equals(TurnCalls.CHECK_ERAS) || method.equals(TurnCalls.EXPECT_ERAS)) {
                Long expected = method.equals(TurnCalls.EXPECT_ERAS) ? arguments.integer("DIGEST") : null;
                int[] groups = groupsIn(arguments);
                underWay--; // A check ends with its session.
                eraChecks.beforeCheckpoint(groups, expected, tag, isGone);
                return groups;
            } else if (underWay > MOST_UNDER_WAY) {
                answer(tag, Admission.BUSY);
            } else if (method.equals(TurnCalls.BEGIN)) {
                arguments.end();
                port.call(
                        callAtName(call.namespace(), Turns.BEGIN, name),
                        () -> port.moveOn(tag),
                        turn -> answer(tag, turn));
            } else if (method.equals(TurnCalls.TAKE_OVER)) {
                long number = arguments.integer("NUMBER", 1, CallNumber.LIMIT - 1);
                arguments.end();
                draw(call.namespace(), name, number, tag);
                return Arrays.stream(groupIds.get())
                        .filter(id -> id < Slots.COUNT)
                        .toArray();
            } else {
                answer(
                        tag,
                        Status.NO_SUCH_METHOD.result("type '" + TurnCalls.TYPE + "' has no method '" + method + "'"));
            }
        } catch (Refusal refusal) {
            answer(tag, refusal.result());
        } catch (MalformedException e) {
            answer(tag, Refusal.ofMalformed(method, e).result());
        }
        return new int[0];
    }

    /** A range begins where a group does, although this node may not have heard of that one. The directory's slot is left out. */
    private int[] groupsIn(Arguments ranges) {
        int[] known = groupIds.get();
        IntStream.Builder groups = IntStream.builder();
        for (int end = 0, next = 0; ranges.hasMore(); ) {
            int start = (int) ranges.integer("FROM", end, Slots.COUNT);
            end = (int) ranges.integer("TO", start + 1L, Slots.COUNT + 1);
            groups.add(start);
            for (; next < known.length && known[next] < end; next++) {
                if (known[next] > start) {
                    groups.add(known[next]);
                }
            }
        }
        return groups.build().filter(id -> id < Slots.COUNT).toArray();
    }

    /** Has the name of a call with a chosen number kept for such calls, and passes on the answer. */
    void keepForChosenNumbers(CallView call, Runnable stuck, Consumer<byte[]> then) {
        Worker chooser = new Worker(call.namespace(), call.client().toString());
        if (choosers.contains(chooser)) {
            then.accept(CommonResults.NULL);
            return;
        }
        port.call(
                callAtName(call.namespace(), Turns.CHOOSE_NUMBERS, call.client().toArray()), stuck, result -> {
                    if (Status.of(result[0]) == Status.OK
                            && choosers.add(chooser)
                            && choosers.size() > REMEMBERED_CHOOSERS) {
                        choosers.removeFirst();
                    }
                    then.accept(result);
                });
    }

    private void draw(long namespace, byte[] name, long number, long tag) {
        if (!rivals.admit(workerOf(namespace, name), tag)) {
            return;
        }

        ByteWriter call = callAtName(namespace, Turns.DRAW, name);
        Values.write(call, number);
        port.call(call, () -> moveOn(namespace, name, tag), result -> {
            if (Status.of(result[0]) != Status.OK) {
                endTakeover(namespace, name, tag, result);
                return;
            }

            long[] drawn = TurnRound.vectorIn(result);
            if (!waiting.containsKey(namespace)) {
                port.atEndOfTurn(() -> beginRound(namespace));
            }
            waiting.computeIfAbsent(namespace, _ -> new ArrayDeque<>())
                    .add(new TurnRound.Takeover(tag, name, drawn[0], number, drawn[1]));
        });
    }

    private void beginRound(long namespace) {
        Deque<TurnRound.Takeover> line = Objects.requireNonNull(waiting.get(namespace));
        if (line.isEmpty()) {
            waiting.remove(namespace);
            return;
        }
        List<TurnRound.Takeover> batch = new ArrayList<>();
        for (int bytes = 0;
                bytes < BYTES_PER_ROUND && !line.isEmpty();
                bytes += batch.getLast().name.length + BYTES_BESIDE_NAME) {
            batch.add(line.remove());
        }
        Runnable stuck = () ->
                Stream.concat(batch.stream(), line.stream()).forEach(each -> moveOn(namespace, each.name, each.tag));
        Runnable ended = () -> {
            batch.forEach(each -> endTakeover(namespace, each.name, each.tag, each.result()));
            beginRound(namespace);
        };
        new TurnRound(port, namespace, batch, stuck, ended).begin(groupIds.get());
    }

    private void moveOn(long namespace, byte[] name, long tag) {
        port.moveOn(tag);
        rivals.moveOn(workerOf(namespace, name));
    }

    private void endTakeover(long namespace, byte[] name, long tag, byte[] result) {
        answer(tag, result);
        rivals.onEnded(workerOf(namespace, name));
    }

    private static Worker workerOf(long namespace, byte[] name) {
        return new Worker(namespace, new String(name, StandardCharsets.UTF_8));
    }

    private void answer(long tag, byte[] result) {
        underWay--;
        port.answer(tag, result);
    }

    private static ByteWriter callAtName(long namespace, String method, byte[] name) {
        ByteWriter call = TurnRound.callAt(namespace, NamedWorker.slotOf(name), method);
        Values.write(call, name);
        return call;
    }
}
