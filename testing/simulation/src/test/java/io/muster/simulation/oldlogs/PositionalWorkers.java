package io.muster.simulation.oldlogs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteWriter;
import io.muster.simulation.oldlogs.RandomOperations.Operation;
import io.muster.state.core.Slots;
import io.muster.state.records.Client;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Named workers of format 4, which knew calls by their positions. Their reruns skip and add reads, and some diverge. */
final class PositionalWorkers implements RandomWorkers {
    private static final int POSITIONAL_WITH_ATTEMPT = 34 | 64;
    private static final int AFTER_STEPS_WITH_ATTEMPT = 35 | 64;
    private static final long SAVED_FLOORS_BEGIN = 1L << 62;

    private static final class Worker {
        final String name;

        /** Its changes since its checkpoint. */
        final List<Operation> program = new ArrayList<>();

        final Map<String, Long> counts = new HashMap<>();
        long floor = 1;
        int done;
        int attempt;

        Worker(String name) {
            this.name = name;
        }

        void rewind() {
            done = 0;
            counts.clear();
        }

        long count(String what) {
            return counts.merge(what, 1L, Long::sum);
        }
    }

    private final List<Worker> workers = List.of(new Worker("rerun0"), new Worker("rerun1"), new Worker("rerun2"));
    private final Random random;
    private final RandomOperations operations;

    PositionalWorkers(Random random, RandomOperations operations) {
        this.random = random;
        this.operations = operations;
    }

    @Override
    public Operation ofNode() {
        Worker worker = any();
        int slot = random.nextInt(Slots.COUNT);
        long floor = Math.max(1, worker.floor + (random.nextInt(6) == 0 ? random.nextInt(-9, 2) : 0));
        return switch (random.nextInt(5)) {
            case 0 -> RandomOperations.range(slot, "$raise-floor", 0L, worker.name.getBytes(UTF_8), floor);
            case 1 -> RandomOperations.range(slot, "fence", worker.name, floor, (long) random.nextInt(3));
            default -> RandomOperations.range(slot, "$lift", worker.name, floor, (long) random.nextInt(3));
        };
    }

    @Override
    public Operation writeNext(ByteWriter out) {
        Worker worker = any();
        if (random.nextInt(12) == 0) {
            worker.rewind();
            worker.attempt = random.nextInt(40) << 20;
        }
        Operation operation = random.nextInt(5) < 3 ? read(worker, out) : change(worker, out);
        out.i32(++worker.attempt).raw(operation.bytes());
        return operation;
    }

    private Operation read(Worker worker, ByteWriter out) {
        boolean waits = random.nextInt(6) == 0;
        String name = operations.nameOf(waits ? "value" : "counter", 0);
        long repeat = worker.count(worker.done + " " + name);
        int begun = random.nextInt(4);
        begin(worker, begun == 0 ? POSITIONAL_WITH_ATTEMPT : AFTER_STEPS_WITH_ATTEMPT, out);
        out.varint(worker.counts.getOrDefault(name, 0L)).varint(repeat).i64(worker.done);
        if (begun > 0) {
            int own = random.nextInt(begun + 1);
            out.varint(begun).varint(own).bool(random.nextInt(4) == 0);
            out.varint(own == 0 ? 0 : random.nextLong(repeat) + 1);
            if (own > 0) {
                out.i64(own * 2L + random.nextInt(2));
            }
        }
        return waits ? RandomOperations.call("value", name, "await") : RandomOperations.call("counter", name, "get");
    }

    private Operation change(Worker worker, ByteWriter out) {
        begin(worker, POSITIONAL_WITH_ATTEMPT, out);
        if (random.nextInt(worker.done == worker.program.size() ? 5 : 150) == 0) {
            return checkpoint(worker, out);
        }
        if (worker.done == worker.program.size()) {
            worker.program.add(operations.next());
        }
        Operation operation = random.nextInt(30) == 0 ? operations.next() : worker.program.get(worker.done);
        worker.done++;
        out.varint(worker.count(operation.name())).varint(0);
        return operation;
    }

    private Operation checkpoint(Worker worker, ByteWriter out) {
        out.varint(1).varint(0);
        worker.floor += worker.done + 1;
        worker.program.clear();
        worker.rewind();
        String name = new String(Client.checkpointOf(worker.name.getBytes(UTF_8)), UTF_8);
        return RandomOperations.call("checkpoint", name, "save", SAVED_FLOORS_BEGIN + worker.floor, new byte[3]);
    }

    private void begin(Worker worker, int flags, ByteWriter out) {
        out.u8(flags).varint(0).varint(random.nextInt(3) == 0 ? random.nextInt(3000) : 0);
        out.text(worker.name).varint(worker.floor + worker.done).varint(worker.done);
    }

    private Worker any() {
        return workers.get(random.nextInt(workers.size()));
    }
}
