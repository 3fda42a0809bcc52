package io.muster.node.tasks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.node.combine.Combiners;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One of an attempt's writes, where it lies in the worker's call.
 *
 * @param step writes are applied step by step, and those of one step in one slot in their order
 * @param object its type and name, as they are encoded
 * @param namesLength the length of its three names
 * @param partial set if it can be added to others
 * @param leads whether it is its attempt's first in its step
 */
@SuppressWarnings("ArrayRecordComponent")
record AttemptWrite(
        int step,
        int slot,
        String object,
        byte[] bytes,
        int offset,
        int namesLength,
        int length,
        @Nullable Partial partial,
        boolean leads) {
    /** Parsed keys take many times their bytes, so past this much an attempt's writes are staged as they are. */
    private static final long MOST_UNPACKED_BYTES = 4 << 20;

    /** Less costs the logs too little to be worth a wave's further steps. */
    private static final int LEAST_WAVE_BYTES = 16 << 10;

    /** A wave pulls each slot from each home, so one with more slots pays only in a large set. See journal/forest-waits.md. */
    private static final int FEW_SLOTS = 4;

    private static final long LARGE_SET_BYTES = 6 << 20;

    /** A wave lists these for the whole fleet. */
    private static final int MOST_UNADDED_WAVE_BYTES = 1 << 10;

    private static final Set<String> METHODS_OF_SETS = Set.of("abort", "delete");
    private static final byte[] TASKS = TaskCalls.TYPE.getBytes(UTF_8);
    private static final String ENCODED_MAP =
            new String(new ByteWriter().text("map").toArray(), ISO_8859_1);
    private static final byte[] COUNTER = "counter".getBytes(UTF_8);
    private static final byte[] ADD = "add".getBytes(UTF_8);
    private static final byte[] CONTRIBUTE = "contribute".getBytes(UTF_8);
    private static final byte[] ALLREDUCE = "allreduce".getBytes(UTF_8);

    /** What a write may share a step with. */
    private enum Company {
        /** The sums before and after it, as their order cannot matter. */
        SUMS,
        /** The writes to its object before and after it, which stay in order. */
        SAME_OBJECT,
        /** None of its own task's, since it is added to a total that may lie before them. */
        NONE
    }

    /** Reads each part's WRITES, or throws having kept nothing. Operands that take more than {@code mostGrowth} are not added up. */
    static List<AttemptWrite> readAll(List<Arguments> parts, long mostGrowth) {
        List<AttemptWrite> writes = new ArrayList<>();
        CallView call = new CallView();
        Company last = Company.NONE;
        String lastObject = "";
        long unpackedBytes = 0;
        int step = -1;
        for (Arguments arguments : parts) {
            ByteReader in = arguments.expect("WRITES", Values.LIST);
            int count = writes.size() + in.count();
            if (count > TaskCalls.MAX_WRITES) {
                throw new Refusal(Status.TOO_LARGE, TaskCalls.TOO_MANY_WRITES);
            }
            while (writes.size() < count) {
                int length = arguments.expect("each of WRITES", Values.BYTES).count();
                int offset = in.skip(length);
                requireAllowed(call.wrapOperation(in.array(), offset, length), arguments);
                String object = objectOf(call, offset);
                Partial partial = partialOf(call);
                boolean isSum = partial == null
                        ? (call.type().is(COUNTER) && call.method().is(ADD))
                                || (call.type().is(ALLREDUCE) && call.method().is(CONTRIBUTE))
                        : partial.isSum();
                unpackedBytes += partial == null ? 0 : Math.max(0, partial.bytes() - length);
                if (partial != null && (partial.bytes() > mostGrowth || unpackedBytes > MOST_UNPACKED_BYTES)) {
                    partial = null;
                }
                Company company = isSum ? Company.SUMS : partial == null ? Company.SAME_OBJECT : Company.NONE;
                boolean shares = company == last && (isSum || (partial == null && object.equals(lastObject)));
                step += shares ? 0 : 1;
                int namesLength = call.argumentsOffset() - offset;
                writes.add(new AttemptWrite(
                        step, Slots.of(call), object, in.array(), offset, namesLength, length, partial, !shares));
                last = company;
                lastObject = object;
            }
        }
        return writes;
    }

    boolean sumsManyKeys() {
        return partial != null && partial.isSum() && !partial.hasOneLayout();
    }

    boolean isOfMap() {
        return object.startsWith(ENCODED_MAP);
    }

    boolean isMerge() {
        return partial != null
                || new CallView()
                        .wrapOperation(bytes, offset, length)
                        .method()
                        .toString()
                        .startsWith("merge");
    }

    /** Whether an attempt has only sums, which are large and nearly all of a kind that can be added up. */
    static boolean suitWaves(List<AttemptWrite> writes, int tasksInSet) {
        long added = 0;
        long unadded = 0;
        for (AttemptWrite write : writes) {
            if (write.partial != null && write.partial.isSum()) {
                added += write.length;
            } else {
                unadded += write.length;
            }
        }
        return added >= LEAST_WAVE_BYTES
                && unadded <= MOST_UNADDED_WAVE_BYTES
                && writes.getLast().step == 0
                && (added * tasksInSet >= LARGE_SET_BYTES || haveFewSlots(writes));
    }

    private static boolean haveFewSlots(List<AttemptWrite> writes) {
        return writes.stream()
                        .mapToInt(AttemptWrite::slot)
                        .distinct()
                        .limit(FEW_SLOTS + 1)
                        .count()
                <= FEW_SLOTS;
    }

    /** Reads what {@link PiledWrites#encode} wrote, as a write of the first step and slot. */
    static AttemptWrite readStaged(ByteReader in) {
        boolean isTotal = in.bool();
        boolean leads = in.bool();
        int length = in.i32();
        int offset = in.skip(length);
        CallView call = new CallView().wrapOperation(in.array(), offset, length);
        Combiner combiner = isTotal ? Objects.requireNonNull(Combiners.of(call)) : null;
        Partial total =
                combiner == null ? null : combiner.read(in.array(), call.argumentsOffset(), call.argumentsLength());
        int namesLength = call.argumentsOffset() - offset;
        return new AttemptWrite(0, 0, objectOf(call, offset), in.array(), offset, namesLength, length, total, leads);
    }

    private static String objectOf(CallView call, int offset) {
        return new String(
                call.bytes(), offset, call.name().offset() + call.name().length() - offset, ISO_8859_1);
    }

    /** Contributions stay apart, since a party that had counted already could not be taken out of their total. */
    private static @Nullable Partial partialOf(CallView call) {
        Combiner combiner = Combiners.of(call);
        return combiner == null || call.type().is(ALLREDUCE) ? null : combiner.of(call);
    }

    private static void requireAllowed(CallView call, Arguments arguments) {
        if (call.isSystem()
                || LeaseCalls.isRequest(call)
                || LeaseCalls.isOnLease(call)
                || LeaseCalls.isOfRun(call)
                || (call.type().is(TASKS)
                        && !METHODS_OF_SETS.contains(call.method().toString()))) {
            throw arguments.bad("a task cannot call " + call.type() + " " + call.method());
        }
    }
}
