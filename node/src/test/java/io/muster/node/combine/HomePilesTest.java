package io.muster.node.combine;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.pile.PileMemory;
import io.muster.node.pile.Pulls;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.objects.core.Partial;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Payload;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HomePilesTest {
    private final HomePiles piles = Totals.newHome(0, 0);
    private final Queue<Payload> sent = new ConcurrentLinkedQueue<>();

    @Test
    void callsWithDifferentKeysNeverAddUpToMoreThanALinkCarries() {
        double[] vector = IntStream.range(0, 1 << 17).mapToDouble(Math::sqrt).toArray();
        for (int worker = 0; worker < 140; worker++) {
            Totals.add(piles, 0, worker, call("merge-all", Map.of("key " + worker, vector)));
        }
        sent.addAll(Totals.close(piles));

        assertThat(sent.stream().map(Payload::length)).allMatch(size -> size <= Pulls.MOST_ANSWER_BYTES);
        assertThat(membersSent()).hasSize(140);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyNewKeysCloseAPileThatHasOutgrownItsOffer(boolean haveOwnKeys) {
        HomePiles small = new HomePiles(0, new PileMemory(32 << 20), Payload.BULK_BYTES, () -> 0, () -> {}, 0);
        long[] vector = new Random(1).longs(1 << 16, 1L << 50, 1L << 51).toArray();
        for (int worker = 0; worker < 12; worker++) {
            Totals.add(small, 0, worker, call("merge-all", Map.of("key " + (haveOwnKeys ? worker : 0), vector)));
        }
        sent.addAll(Totals.close(small));

        assertThat(sent).allMatch(total -> total.length() < 2 << 20);
        assertThat(sent.size() > 1).isEqualTo(haveOwnKeys);
        assertThat(membersSent()).hasSize(12);
    }

    @Test
    void relaysThatShareATotalPutEachCallIntoExactlyOne() {
        int relays = 4;
        int each = 5000;
        CallView like = call("merge", "k", new double[64]);
        List<CompletableFuture<Void>> threads = IntStream.range(0, relays)
                .mapToObj(relay -> CompletableFuture.runAsync(
                        () -> {
                            CallView call = call("merge", "k", new double[64]);
                            for (int i = 0; i < each; i++) {
                                Totals.add(piles, 0, relay * each + i, call);
                                if (i % 700 == 0) {
                                    sent.addAll(Totals.close(piles));
                                }
                            }
                            sent.addAll(Totals.close(piles));
                        },
                        task -> new Thread(task).start()))
                .toList();
        threads.forEach(CompletableFuture::join);

        assertThat(membersSent().stream().sorted().toList())
                .isEqualTo(IntStream.range(0, relays * each).boxed().toList());
        for (Payload bytes : sent) {
            CombinedView view = viewOf(bytes);
            ByteReader total = view.total();
            Partial partial = Combiners.of(like).read(total.array(), total.position(), total.remaining());
            assertThat(partial.members()).isEqualTo(tagsOf(bytes).size());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 50})
    void aPileOfGradientsKnowsItsLengthBeforeItIsClosed(int members) {
        Random random = new Random(1);
        for (int member = 0; member < members; member++) {
            double[] doubles = new double[8192];
            float[] floats = new float[doubles.length];
            for (int i = 0; i < doubles.length; i++) {
                doubles[i] = random.nextGaussian();
                floats[i] = (float) doubles[i];
            }
            Totals.add(piles, 0, member, call("merge", "doubles", doubles));
            Totals.add(piles, 0, member, call("merge", "floats", floats));
        }

        assertThat(piles.news).hasSize(2).allSatisfy(opened -> {
            long estimate = opened.pile().bytes();
            assertThat((long) opened.pile().close().length()).isBetween(estimate * 9 / 10, estimate + 100);
        });
    }

    private List<Integer> membersSent() {
        return sent.stream().flatMap(bytes -> tagsOf(bytes).stream()).toList();
    }

    private static CombinedView viewOf(Payload envelope) {
        return CombinedView.read(
                envelope.slice(Envelopes.HEADER_BYTES, envelope.length()).reader());
    }

    private static List<Integer> tagsOf(Payload combined) {
        List<Integer> tags = new ArrayList<>();
        ByteReader run = viewOf(combined).members();
        for (Envelopes members = new Envelopes().wrap(run); members.next(); ) {
            tags.add((int) members.tag());
        }
        return tags;
    }

    static CallView call(String method, Object... arguments) {
        return callOf("map", method, arguments);
    }

    static CallView callOf(String type, String method, Object... arguments) {
        ByteWriter out = new ByteWriter();
        CallHeader.generated(out, 0, CallHeader.DEFAULT_NAMESPACE, CallHeader.NO_WAIT_LIMIT, 1, 1, 1, 1, 0);
        out.text(type).text("stats").text(method);
        for (Object argument : arguments) {
            Values.write(out, argument);
        }
        return new CallView().wrap(out.array(), 0, out.size());
    }
}
