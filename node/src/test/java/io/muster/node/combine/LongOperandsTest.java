package io.muster.node.combine;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.NodeClock;
import io.muster.node.env.NodeSettings;
import io.muster.node.pile.Adders;
import io.muster.node.pile.Gatherings;
import io.muster.node.pile.PileMemory;
import io.muster.node.pile.Pulls;
import io.muster.node.pile.Rows;
import io.muster.node.status.PathCounters;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.PileNotice;
import io.muster.node.wire.Pledge;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
import io.muster.state.api.StateView;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Adding up takes several times an operand's length, for which a small heap has no room if the operand is long. */
class LongOperandsTest {
    private static final int MIB = 1 << 20;
    private static final int PARTIES = 2;
    private static final NodeSettings SMALL = NodeSettings.defaults(256 * MIB);

    private final Adders adders = new Adders(Runnable::run, Runnable::run, Payload.BULK_BYTES);
    private final List<PileNotice> notices = new ArrayList<>();
    private final List<Payload> logged = new ArrayList<>();
    private final List<Runnable> tasks = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"5, 2", "3, 1"})
    void aHomeAddsUpOnlyWhatSuitsItsHeap(int mebibytes, int totals) {
        HomePiles home = homeWith(SMALL, 0);

        for (int party = 0; party < PARTIES; party++) {
            add(home, "map", party, mebibytes);
        }

        assertThat(Totals.close(home)).hasSize(totals);
    }

    @ParameterizedTest
    @CsvSource({"allreduce, 256, 5", "map, 256, 5", "allreduce, 4096, 9", "map, 4096, 9"})
    void aPrimaryLogsLongOnesOneByOneWhateverHeapsTheirHomesHave(String type, int homeHeapMebibytes, int mebibytes) {
        Pulls pulls = new Pulls(0, null, tasks::add, null, null, null, 0, 0);
        var gatherings = new Gatherings(pulls, adders, new Rows(0, null, 0), new PathCounters(), SMALL.pileBytes() / 2);
        var offers = new GroupOffers(new Log(), gatherings, SMALL, new PathCounters(), (_, _) -> {});
        List<PileSender> senders = new ArrayList<>();
        List<Integer> pilesInPulls = new ArrayList<>();
        pulls.serve(Pulls.Service.TOTALS, (_, ids, answer) -> {
            pilesInPulls.add(ids.length / Long.BYTES);
            senders.get((int) new ByteReader(ids).i64() - 1).serve(ids, answer);
        });
        for (int party = 0; party < PARTIES; party++) {
            HomePiles home = homeWith(NodeSettings.defaults((long) homeHeapMebibytes * MIB), party);
            add(home, type, party, mebibytes);
            senders.add(new PileSender(home, new Routes(), adders, new NodeClock(() -> 0), new PathCounters()));
            senders.getLast().turn();
        }

        notices.forEach(notice -> offers.take(0, notice, 0, null));
        for (offers.turn(0, Long.MAX_VALUE); !tasks.isEmpty(); offers.turn(0, Long.MAX_VALUE)) {
            tasks.removeFirst().run();
        }

        assertThat(pilesInPulls).containsExactly(1, 1);
        assertThat(logged).hasSize(PARTIES).allMatch(total -> total.length() / MIB == mebibytes);
    }

    private static HomePiles homeWith(NodeSettings settings, long lastId) {
        return new HomePiles(0, new PileMemory(settings.pileBytes()), Payload.BULK_BYTES, () -> 0, () -> {}, lastId);
    }

    private static void add(HomePiles home, String type, int party, int mebibytes) {
        double[] vector =
                new Random(party).doubles(mebibytes * MIB / Double.BYTES).toArray();
        Totals.add(
                home,
                0,
                party,
                type.equals("map")
                        ? HomePilesTest.call("merge", "key", vector)
                        : HomePilesTest.callOf(type, "reduce", PARTIES, party, 0, "sum", vector));
    }

    private final class Routes implements PileSender.Routes {
        @Override
        public int groupOf(int slot) {
            return 0;
        }

        @Override
        public void forward(CallSection letter) {
            ByteReader in = new ByteReader(letter.bytes(), letter.offset(), letter.length());
            in.list(Pledge::read);
            while (in.hasMore()) {
                notices.add(PileNotice.read(in));
            }
        }

        @Override
        public void check(int[] groups) {}

        @Override
        public long unaskedBytes() {
            return 0;
        }
    }

    private final class Log implements LedGroup {
        @Override
        public boolean isStillLed() {
            return true;
        }

        @Override
        public boolean takesBulk() {
            return true;
        }

        @Override
        public boolean log(Payload run, Runnable applied) {
            logged.add(run);
            return tasks.add(applied);
        }

        @Override
        public long appliedIndex() {
            return 0;
        }

        @Override
        public StateView view() {
            return null;
        }
    }
}
