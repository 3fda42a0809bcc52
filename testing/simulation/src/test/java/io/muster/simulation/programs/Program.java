package io.muster.simulation.programs;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A named worker's program. Each instruction is one request, so that a checkpoint can be saved between any two. */
record Program(List<Instruction> instructions) {
    static final int COUNTERS = 3;

    enum Kind {
        ADD,
        STEP,
        /** Reads its counter, which must hold at least what the worker has added. */
        READ,
        /** A read or a wait that each run makes or skips as it likes. */
        OPTIONAL_READ,
        OPTIONAL_WAIT,
        /** Sets a value to what the read before it gave. */
        STORE,
        /** Waits for a latch and then adds. It is repeated whenever it reaches its limit. */
        GATED_CHAIN,
        /** Adds to its counter, then to all of them side by side, and reads. */
        WIDE_CHAIN,
        /** Skips the add and the release that follow it if it gets no lease. */
        TRY_ACQUIRE,
        RELEASE,
        CHECKPOINT
    }

    record Instruction(Kind kind, int counter) {}

    /** A run that waits past a limit sees the present in later reads, so a program that stores reads keeps its limits. */
    static Program generate(RandomGenerator random, boolean storesReads) {
        List<Instruction> instructions = new ArrayList<>();
        while (instructions.size() < 14) {
            int counter = random.nextInt(COUNTERS);
            List<Kind> block = switch (random.nextInt(9)) {
                case 0 -> List.of(Kind.ADD);
                case 1 -> List.of(Kind.OPTIONAL_READ, Kind.STEP, Kind.READ);
                case 2 ->
                    storesReads ? List.of(Kind.OPTIONAL_READ, Kind.ADD, Kind.READ, Kind.STORE) : List.of(Kind.READ);
                case 3 -> List.of(Kind.OPTIONAL_WAIT, Kind.GATED_CHAIN);
                case 4, 5 -> List.of(Kind.WIDE_CHAIN);
                case 6, 7 -> List.of(Kind.TRY_ACQUIRE, Kind.ADD, Kind.RELEASE);
                default -> List.of(Kind.CHECKPOINT);
            };
            block.forEach(kind -> instructions.add(new Instruction(kind, counter)));
        }
        return new Program(instructions);
    }
}
