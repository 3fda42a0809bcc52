package io.muster.node.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Values;
import io.muster.state.records.CallList;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class EnvelopeWriterTest {
    @Property(tries = 400, seed = "1")
    void everyCallIsReadAsItWasWritten(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<EnvelopeWriter.Call> calls = IntStream.range(0, 50)
                .mapToObj(worker -> seed % 2 == 0 && random.nextInt(8) > 0
                        ? inStep(worker, random)
                        : anyCall(worker, random, random.nextInt(5) / 4))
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

        CallList list = in.listOf(new ByteReader(run));
        assertThat(list.size()).isEqualTo(calls.size());
        for (int i = 0; i < calls.size(); i++) {
            EnvelopeWriter.Call call = calls.get(i);
            for (Envelope member : List.of(list.moveTo(i), list.get(i))) {
                assertThat(describe(member.call()))
                        .isEqualTo(describe(new CallView().wrap(call.bytes(), 0, call.end())));
                assertThat(List.of(member.origin(), member.tag(), member.fingerprint()))
                        .isEqualTo(List.of(call.origin(), call.tag(), call.fingerprint()));
            }
        }
    }

    @Test
    void aNamedWorkerThatKeepsInStepTakesUnderEightBytes() {
        SplittableRandom random = new SplittableRandom(1);
        List<EnvelopeWriter.Call> calls = new ArrayList<>();
        for (long serial = 0; serial < 2000; serial++) {
            long tag = serial << Envelopes.LOWER_TAG_BITS | random.nextInt(700);
            calls.add(call(named("worker-" + random.nextInt(1000, 6000), 500), 0, tag, 0, 1));
        }
        assertThat(write(calls)).hasSizeLessThan(8 * calls.size());
    }

    @Test
    void aCohortsMemberTakesLittleMoreThanTheEndOfItsName() {
        EnvelopeWriter out = new EnvelopeWriter(0);
        out.add(call(named("worker-1000", 500), 0, 0, 0, 1));
        for (int tag = 1; tag < 2000; tag++) {
            ByteWriter header = named("worker-" + (1000 + tag * 37 % 5000), 500);
            out.addMember(tag, 0, header.array(), 0, header.size());
        }
        byte[] run = out.take();

        assertThat(run).hasSizeLessThan(5 * 2000 + 400);
        Envelope last = new Envelopes().listOf(new ByteReader(run)).getLast();
        assertThat(List.of(last.tag(), last.call().client().toString())).isEqualTo(List.of(1999L, "worker-4963"));
    }

    @Property(tries = 4000, seed = "1")
    void aDamagedListIsReadOrCalledMalformed(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] run = write(IntStream.range(0, 8)
                .mapToObj(worker -> seed % 2 == 0 ? inStep(worker, random) : anyCall(worker, random, 1))
                .toList());
        run[random.nextInt(run.length)] = (byte) random.nextInt();
        Throwable thrown = catchThrowable(() -> new Envelopes().listOf(new ByteReader(run)));
        assertThat(thrown == null || thrown instanceof MalformedException)
                .as("%s", thrown)
                .isTrue();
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
        return call(out, origin, worker, fingerprint, amount);
    }

    private static EnvelopeWriter.Call anyCall(int worker, SplittableRandom random, int amount) {
        if (random.nextInt(4) == 0) {
            return add(worker, random.nextInt(2), random.nextInt(2), amount);
        }
        String name = "w".repeat(random.nextInt(10) == 0 ? random.nextInt(1, 300) : 1) + random.nextInt(20);
        return call(
                named(name, random.nextInt(126, 130)), random.nextInt(2), random.nextLong(), random.nextInt(2), amount);
    }

    private static EnvelopeWriter.Call inStep(int worker, SplittableRandom random) {
        String name = "w".repeat(random.nextInt(10) == 0 ? random.nextInt(200) : 12) + random.nextInt(200);
        return call(named(name, 500), 0, worker, 0, 0);
    }

    private static ByteWriter named(String name, long number) {
        ByteWriter out = new ByteWriter();
        CallHeader.numbered(
                out, 0, 1, CallHeader.NO_WAIT_LIMIT, name.getBytes(UTF_8), new CallNumber(number, 1, 1, false, 0));
        return out;
    }

    private static EnvelopeWriter.Call call(ByteWriter out, int origin, long tag, long fingerprint, Object amount) {
        int operationStart = out.size();
        Values.write(out.text("counter").text("indices").text("add"), amount);
        return new EnvelopeWriter.Call(origin, tag, fingerprint, out.array(), 0, operationStart, out.size());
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
