package io.muster.node.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.wire.EnvelopeWriter;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import io.muster.state.apply.WholeReads;
import org.junit.jupiter.api.Test;

/** How many of a run's reads are taken to cost work. Too many would send a round's release off the node thread. */
class ReadForecastTest {
    private static final int CROWD = 2000;

    private final EnvelopeWriter run = new EnvelopeWriter(0);
    private long serial;

    @Test
    void aCrowdThatGetsOneValueCountsOnce() {
        add(CROWD, 1, "get", "even");

        assertThat(readsCounted()).isEqualTo(1);
    }

    @Test
    void anotherKeyOrNamespaceCountsAgain() {
        add(CROWD, 1, "get", "even");
        add(CROWD, 2, "get", "even");
        add(CROWD, 2, "get", "odd");

        assertThat(readsCounted()).isEqualTo(3);
    }

    @Test
    void aValueThatMayHaveChangedCountsAgain() {
        add(CROWD, 1, "get", "even");
        add(1, 1, "merge", "even", 1);
        add(CROWD, 1, "get", "even");

        assertThat(readsCounted()).isEqualTo(2);
    }

    @Test
    void callsThatEachMakeTheirOwnResultAllCount() {
        add(CROWD, 1, "all");
        add(CROWD, 1, "merge-and-get", "even", 1);

        assertThat(readsCounted()).isEqualTo(2 * CROWD);
    }

    private void add(int copies, long namespace, String method, Object... arguments) {
        for (int copy = 0; copy < copies; copy++) {
            ByteWriter out = new ByteWriter();
            CallHeader.named(out, 0, namespace, CallHeader.NO_WAIT_LIMIT, new byte[] {'w'}, ++serial, 1);
            Operation.begin(out, "map", "stats", method);
            for (Object argument : arguments) {
                Values.write(out, argument);
            }
            CallView call = new CallView().wrap(out.array(), 0, out.size());
            long tag =
                    serial << Envelopes.LOWER_TAG_BITS | (WholeReads.mayInclude(call) ? Envelopes.MAY_READ_WHOLE : 0);
            run.add(new EnvelopeWriter.Call(0, tag, 0, call.bytes(), 0, call.operationOffset(), call.end()));
        }
    }

    private long readsCounted() {
        return new CallRuns().sumOverWholeReads(new ByteReader(run.take()), _ -> 1);
    }
}
