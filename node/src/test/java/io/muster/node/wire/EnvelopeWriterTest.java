package io.muster.node.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Values;
import io.muster.state.records.Envelope;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class EnvelopeWriterTest {
    @Property(tries = 200, seed = "1")
    void everyCallIsReadAsItWasWritten(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<EnvelopeWriter.Call> calls = IntStream.range(0, 50)
                .mapToObj(worker -> add(worker, random.nextInt(2), random.nextInt(2), random.nextInt(2)))
                .toList();
        byte[] run = write(calls);

        Envelopes in = new Envelopes().wrap(run, 0, run.length);
        Envelope reused = new Envelope();
        for (EnvelopeWriter.Call call : calls) {
            assertThat(in.next()).isTrue();
            assertThat(describe(in.parseInto(reused).call()))
                    .isEqualTo(describe(new CallView().wrap(call.bytes(), 0, call.end())));
            assertThat(List.of(in.origin(), in.tag(), in.fingerprint()))
                    .isEqualTo(List.of(call.origin(), call.tag(), call.fingerprint()));
        }
        assertThat(in.next()).isFalse();
    }

    @Test
    void aCohortsMembersTakeOnlyTheirHeadersAndTags() {
        EnvelopeWriter.Call first = add(1, 0, 0, 1);
        int more = write(List.of(first, add(2, 0, 0, 1))).length - write(List.of(first)).length;
        assertThat(more).isEqualTo(Integer.BYTES + Long.BYTES + first.operationStart());
    }

    @Test
    void equalCallsThatAddMuchTakeTheirWholePlaceInTheLog() {
        EnvelopeWriter.Call large = add(1, 0, 0, new byte[1000]);
        assertThat(write(List.of(large, large))).hasSize(2 * write(List.of(large)).length);
    }

    @Test
    void aCallAfterACopiedRunDoesNotTakeThatRunsOperation() {
        EnvelopeWriter out = new EnvelopeWriter(0);
        out.add(add(1, 0, 0, 1));
        out.addRun(new ByteReader(write(List.of(add(2, 0, 0, 2)))));
        out.add(add(3, 0, 0, 1));
        assertThat(out.take()).endsWith(write(List.of(add(3, 0, 0, 1))));
    }

    @Test
    void aMemberWithNoCallBeforeItIsMalformed() {
        byte[] run = write(List.of(add(1, 0, 0, 1), add(2, 0, 0, 1)));
        int second = write(List.of(add(1, 0, 0, 1))).length;
        assertThatThrownBy(new Envelopes().wrap(run, second, run.length - second)::next)
                .isInstanceOf(MalformedException.class);
    }

    private static byte[] write(List<EnvelopeWriter.Call> calls) {
        EnvelopeWriter out = new EnvelopeWriter(0);
        calls.forEach(out::add);
        return out.take();
    }

    private static EnvelopeWriter.Call add(int worker, int origin, long fingerprint, Object amount) {
        ByteWriter out = new ByteWriter();
        CallHeader.generated(out, 0, worker % 3, worker % 5 - 1, worker, 0, worker + 1, 1, 0);
        int operationStart = out.size();
        Values.write(out.text("counter").text("indices").text("add"), amount);
        return new EnvelopeWriter.Call(origin, worker, fingerprint, out.array(), 0, operationStart, out.size());
    }

    private static List<Object> describe(CallView call) {
        return List.of(
                call.namespace(),
                call.waitLimitMillis(),
                Arrays.toString(call.client().toArray()),
                call.sequence(),
                call.type() + " " + call.name() + " " + call.method(),
                Arrays.toString(Arrays.copyOfRange(call.bytes(), call.argumentsOffset(), call.end())));
    }
}
