package io.muster.simulation.oldlogs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteWriter;
import io.muster.simulation.oldlogs.RandomOperations.Operation;
import io.muster.state.core.Slots;
import io.muster.state.records.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Named workers of format 5, which number their calls and take turns. Some runs diverge, or lack the turn. */
final class NumberedWorkers implements RandomWorkers {
    private static final int NUMBERED = 130;

    private static final class Worker {
        final byte[] name;

        /** Its calls since its checkpoint. */
        final List<Operation> program = new ArrayList<>();

        long floor = 1;
        long turn = 1;
        int done;

        Worker(String name) {
            this.name = name.getBytes(UTF_8);
        }
    }

    private final List<Worker> workers = List.of(new Worker("rerun0"), new Worker("rerun1"), new Worker("rerun2"));
    private final Random random;
    private final RandomOperations operations;
    private final Supplier<byte[]> generatedHeaders;

    NumberedWorkers(Random random, RandomOperations operations, Supplier<byte[]> generatedHeaders) {
        this.generatedHeaders = generatedHeaders;
        this.random = random;
        this.operations = operations;
    }

    @Override
    public Operation ofNode() {
        Worker worker = any();
        int slot = random.nextInt(Slots.COUNT);
        long number = Math.max(1, worker.floor + random.nextInt(-1, 4));
        byte[] name = random.nextInt(4) == 0 ? ("other" + random.nextInt(9)).getBytes(UTF_8) : worker.name;
        return switch (random.nextInt(8)) {
            case 0 -> RandomOperations.range(slot, "$raise-floor", 0L, name, worker.floor);
            case 1 -> RandomOperations.range(slot, "$begin", (Object) name);
            case 2 -> RandomOperations.range(slot, "$choose-numbers", (Object) name);
            case 3, 4 -> RandomOperations.range(slot, "$draw-turn", name, number);
            default ->
                RandomOperations.range(
                        slot * random.nextInt(2), "$raise-turns", (long) Slots.COUNT, name, ++worker.turn, number, 0L);
        };
    }

    @Override
    public Operation writeNext(ByteWriter out) {
        Worker worker = any();
        if (random.nextInt(12) == 0) {
            worker.done = 0;
        }
        if (random.nextInt(worker.done == worker.program.size() ? 15 : 150) == 0) {
            Operation store = checkpoint(worker);
            out.raw(generatedHeaders.get()).raw(store.bytes());
            return store;
        }
        if (worker.done == worker.program.size()) {
            worker.program.add(operations.next());
        }
        long turn = random.nextInt(10) == 0 ? random.nextLong(worker.turn) : worker.turn;
        int besideAndContext = random.nextInt(30) == 0 ? random.nextInt(4) : worker.done % 4;
        out.u8(NUMBERED).varint(0).varint(random.nextInt(3) == 0 ? random.nextInt(3000) : 0);
        out.blob(worker.name).varint(worker.floor + worker.done).varint(worker.done);
        out.varint(4 * turn + besideAndContext);
        if (besideAndContext >= 2) {
            out.i64(worker.floor);
        }
        Operation operation = random.nextInt(30) == 0 ? operations.next() : worker.program.get(worker.done);
        worker.done++;
        out.raw(operation.bytes());
        return operation;
    }

    private Operation checkpoint(Worker worker) {
        worker.floor += worker.done;
        worker.done = 0;
        worker.program.clear();
        String name = new String(Client.checkpointOf(worker.name), UTF_8);
        return RandomOperations.call(
                "checkpoint", name, "store", worker.floor, random.nextLong(1, 3), new byte[8], new byte[3]);
    }

    private Worker any() {
        return workers.get(random.nextInt(workers.size()));
    }
}
