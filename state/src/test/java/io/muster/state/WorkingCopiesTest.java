package io.muster.state;

import static io.muster.state.Caller.generated;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Partial;
import io.muster.objects.map.LiveMap;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Values;
import io.muster.state.api.GroupState;
import io.muster.state.core.Room;
import io.muster.state.records.Envelope;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Applies short calls to large states in a process whose heap has no room for a second copy. They follow the rules of
 * version 3, since a log of that release may hold them already. Those of deep sums follow today's.
 */
@Tag("slow")
class WorkingCopiesTest {
    enum Story {
        SPARSE_MERGE_INTO_EVERY_STORED_VECTOR(72),
        THE_SAME_UNDER_AN_OPEN_SNAPSHOT(200),
        WIDE_MERGE_THAT_MEETS_A_NAN(72),
        SPARSE_CONTRIBUTION_THAT_WRAPS(72),
        MERGE_INTO_A_DEEP_SUM_THAT_IS_YET_TO_BE_SAVED(200),
        MERGE_INTO_A_DEEP_SUM_THAT_IS_BEING_SAVED(200),
        CONTRIBUTION_TO_A_DEEP_SUM_THAT_IS_BEING_SAVED(200);

        final int heapMebibytes;

        Story(int heapMebibytes) {
            this.heapMebibytes = heapMebibytes;
        }
    }

    @ParameterizedTest
    @EnumSource
    void itFitsTheHeap(Story story) throws Exception {
        run(story, LogRules.VERSION_3);
    }

    @ParameterizedTest
    @EnumSource(names = "(SPARSE|WIDE)_.*", mode = EnumSource.Mode.MATCH_ALL)
    void soItDoesUnderTodaysRules(Story story) throws Exception {
        run(story, LogRules.CURRENT);
    }

    private static void run(Story story, LogRules rules) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + story.heapMebibytes + "m",
                        "-XX:+UseG1GC",
                        "-XX:ActiveProcessorCount=2",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Child.class.getName(),
                        story.name(),
                        rules.name())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    static final class Child {
        private final Replica group = new Replica();
        private long sequence;

        private Child() {}

        public static void main(String[] arguments) {
            Child child = new Child();
            child.group.state.follow(LogRules.valueOf(arguments[1]));
            switch (Story.valueOf(arguments[0])) {
                case SPARSE_MERGE_INTO_EVERY_STORED_VECTOR -> child.mergeSparsely(44, false);
                case THE_SAME_UNDER_AN_OPEN_SNAPSHOT -> child.mergeSparsely(115, true);
                case WIDE_MERGE_THAT_MEETS_A_NAN -> child.mergeWidely();
                case SPARSE_CONTRIBUTION_THAT_WRAPS -> child.wrap();
                case MERGE_INTO_A_DEEP_SUM_THAT_IS_YET_TO_BE_SAVED -> child.addToDeepSum(child::merge, 0);
                case MERGE_INTO_A_DEEP_SUM_THAT_IS_BEING_SAVED -> child.addToDeepSum(child::merge, 2);
                case CONTRIBUTION_TO_A_DEEP_SUM_THAT_IS_BEING_SAVED -> child.addToDeepSum(child::contribute, 2);
            }
        }

        private void mergeSparsely(int keys, boolean isFullAndSaving) {
            int length = 1 << 17;
            Map<String, SparseDoubles> update = new HashMap<>();
            for (int key = 0; key < keys; key++) {
                group.send(next("map", "set", "k" + key, new double[length]));
                update.put("k" + key, new SparseDoubles(length, new int[] {1}, new double[] {0.5}));
            }
            if (isFullAndSaving) {
                group.state.allow(new Room(1L << 40, 4 << 20, 8 << 20, false).under(LogRules.VERSION_3));
                group.state.freeze();
            }
            assertThat(group.call(next("map", "merge-all", update))).isNull();
        }

        private void mergeWidely() {
            group.send(next("map", "merge", "loss", Double.NaN));
            int keys = 300_000;
            ByteWriter out = new ByteWriter().raw(next("map", "merge-all").bytes());
            out.u8(Values.MAP).varint(keys + 1);
            for (int key = 0; key < keys; key++) {
                Values.write(out.text(Integer.toString(key)), 1L);
            }
            Values.write(out.text("loss"), 0.25);
            CallView call = new CallView().wrap(out.array(), 0, out.size());
            Partial total = Objects.requireNonNull(LiveMap.TYPE.combiner()).of(call);
            ByteWriter combined = new ByteWriter();
            Objects.requireNonNull(total).writeTo(combined);

            assertThat(group.state.applyCombined(
                            CallLists.of(List.of(new Envelope(call, 1, 0))),
                            new ByteReader(combined.toArray()),
                            false,
                            group.inbox))
                    .isEqualTo(GroupState.Combined.RAN);
        }

        private void wrap() {
            SparseLongs large = new SparseLongs(2_300_000, new int[] {1}, new long[] {Long.MAX_VALUE});
            for (int party = 0; party < 2; party++) {
                assertThat(group.call(next("allreduce", "contribute", 3, party, 0, "sum", large)))
                        .isNull();
            }
        }

        private void addToDeepSum(IntFunction<CallView> term, int chunksSaved) {
            int layers = 28;
            group.state.allow(Room.UNLIMITED);
            for (int layer = 0; layer < layers; layer++) {
                assertThat(group.call(term.apply(layer))).isNull();
            }
            assertThat(group.state.view().bytes()).isGreaterThan(100 << 20);
            group.state.allow(new Room(1L << 40, 24 << 20, 24 << 20, false));
            GroupState.Snapshot snapshot = group.state.freeze();
            for (int chunk = 0; chunk < chunksSaved; chunk++) {
                snapshot.nextChunk();
            }

            assertThat(group.call(term.apply(layers))).isNull();
            assertThat(snapshot.isSpoilt()).isTrue();
        }

        private CallView merge(int layer) {
            return next("map", "merge", "k", vectorOf(layer));
        }

        private CallView contribute(int layer) {
            return next("allreduce", "contribute", 100, layer, 0, "sum", vectorOf(layer));
        }

        /** Their bits do not overlap, so an exact sum must keep each. */
        private static double[] vectorOf(int layer) {
            double[] vector = new double[1 << 19];
            Arrays.fill(vector, Math.scalb(1.1, 900 - 60 * layer));
            return vector;
        }

        private CallView next(String type, String method, Object... arguments) {
            return generated(1, ++sequence).call(type, "o", method, arguments);
        }
    }
}
