package io.muster.node.combine;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.wire.CombinedView;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.node.wire.Envelopes;
import io.muster.objects.core.Partial;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomeCombinerTest {
    private static final long HOUR = 3_600_000_000_000L;

    private final AtomicLong nanos = new AtomicLong();
    private final HomeCombiner combiner = new HomeCombiner(nanos::get, 1L << 30);
    private final Queue<ByteWriter> sent = new ConcurrentLinkedQueue<>();

    @Test
    void callsWithDifferentKeysNeverAddUpToMoreThanALinkCarries() {
        HomeCombiner.Port port = combiner.newPort(() -> {});
        double[] vector = IntStream.range(0, 1 << 17).mapToDouble(Math::sqrt).toArray();
        for (int worker = 0; worker < 60; worker++) {
            add(port, worker, call("merge-all", Map.of("key " + worker, vector)));
        }
        nanos.addAndGet(HOUR);
        sendDue(port);

        assertThat(sent.stream().map(ByteWriter::size)).allMatch(size -> size <= CombinedView.MAX_BYTES);
        assertThat(membersSent()).hasSize(60);
    }

    @Test
    void relaysThatShareATotalPutEachCallIntoExactlyOne() {
        int relays = 4;
        int each = 5000;
        CallView like = call("merge", "k", new double[64]);
        List<CompletableFuture<Void>> threads = IntStream.range(0, relays)
                .mapToObj(relay -> CompletableFuture.runAsync(
                        () -> {
                            HomeCombiner.Port port = combiner.newPort(() -> {});
                            CallView call = call("merge", "k", new double[64]);
                            for (int i = 0; i < each; i++) {
                                add(port, relay * each + i, call);
                                nanos.addAndGet(i % 700 == 0 ? HOUR : 0);
                                sendDue(port);
                            }
                            nanos.addAndGet(HOUR);
                            sendDue(port);
                            assertThat(port.isEmpty()).isTrue();
                        },
                        task -> new Thread(task).start()))
                .toList();
        threads.forEach(CompletableFuture::join);

        assertThat(membersSent().stream().sorted().toList())
                .isEqualTo(IntStream.range(0, relays * each).boxed().toList());
        for (ByteWriter bytes : sent) {
            CombinedView view = CombinedView.read(new ByteReader(bytes.toArray()));
            ByteReader total = view.total();
            Partial partial = Combiners.of(like).read(total.array(), total.position(), total.remaining());
            assertThat(partial.members()).isEqualTo(tagsOf(bytes).size());
        }
    }

    private static void add(HomeCombiner.Port port, int tag, CallView call) {
        var member =
                new EnvelopeWriter.Call(0, tag, 0, call.bytes(), 0, call.operationOffset(), call.argumentsOffset());
        port.add(call, 0, HomeCombiner.partialOf(call), member, null);
    }

    private void sendDue(HomeCombiner.Port port) {
        for (OpenCall due; (due = port.nextDue()) != null; ) {
            ByteWriter out = new ByteWriter();
            due.take(out);
            sent.add(out);
        }
    }

    private List<Integer> membersSent() {
        return sent.stream().flatMap(bytes -> tagsOf(bytes).stream()).toList();
    }

    private static List<Integer> tagsOf(ByteWriter combined) {
        List<Integer> tags = new ArrayList<>();
        ByteReader run = CombinedView.read(new ByteReader(combined.array(), 0, combined.size()))
                .members();
        for (Envelopes members = new Envelopes().wrap(run); members.next(); ) {
            tags.add((int) members.tag());
        }
        return tags;
    }

    private static CallView call(String method, Object... arguments) {
        ByteWriter out = new ByteWriter();
        CallHeader.generated(out, 0, CallHeader.DEFAULT_NAMESPACE, CallHeader.NO_WAIT_LIMIT, 1, 1, 1, 1, 0);
        out.text("map").text("stats").text(method);
        for (Object argument : arguments) {
            Values.write(out, argument);
        }
        return new CallView().wrap(out.array(), 0, out.size());
    }
}
