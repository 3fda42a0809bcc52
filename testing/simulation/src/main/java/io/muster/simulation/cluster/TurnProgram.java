package io.muster.simulation.cluster;

import io.muster.ext.deployed.Program;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import java.util.function.BooleanSupplier;

/** Stands in for every deployed jar, since real ones are metered by a real clock. */
record TurnProgram(BooleanSupplier canRun) implements Program {
    @Override
    public Run run(String type, byte[] state, String method, ByteReader arguments) {
        if (!canRun.getAsBoolean()) {
            throw new Unavailable("its JDK is gone");
        }
        long count = state.length == 0 ? 0 : new ByteReader(state).varint();
        if (method.equals("get")) {
            return new Run(Values.result(count), state, true, 0);
        }
        if (method.equals("watch")) {
            return new Run(count % 2 == 0 ? Values.result(count) : null, state, true, 0);
        }
        if (method.startsWith("take") && count % 2 != 0) {
            return new Run(null, state, true, 0);
        }
        return new Run(
                Values.result(count + 1), new ByteWriter().varint(count + 1).toArray(), true, 0);
    }
}
