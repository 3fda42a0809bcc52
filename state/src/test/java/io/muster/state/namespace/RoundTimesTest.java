package io.muster.state.namespace;

import static io.muster.state.Caller.named;
import static io.muster.state.Caller.reader;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.state.Replica;
import io.muster.state.api.RoundSummary;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Replies;
import io.muster.state.core.Standstills;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RoundTimesTest {
    private final Replica group = new Replica();

    @Test
    void aFirstRoundLastsFromItsFirstWaitAndTheNextFromItsRelease() {
        group.pass(5000);
        group.send(named("w", 1).in(2).await("b", 2));
        group.pass(300);
        group.send(named("x", 1).in(2).await("b", 2));
        assertThat(group.state.view().takeRounds()).containsExactly(new RoundSummary(2, 1, 300, 300));

        for (int round = 2; round <= 3; round++) {
            group.pass(1000L * round);
            group.send(named("w", round).in(2).await("b", 2));
            group.send(named("x", round).in(2).await("b", 2));
        }
        assertThat(group.state.view().takeRounds()).containsExactly(new RoundSummary(2, 2, 5000, 3000));
        assertThat(group.state.view().takeRounds()).isEmpty();
    }

    @Test
    void aSnapshotKeepsTheLastRoundAndTheStartOfTheNext() {
        group.pass(1);
        group.send(named("w", 1).in(2).await("b", 2));
        group.pass(300);
        group.send(named("x", 1).in(2).await("b", 2));
        group.send(named("w", 2).in(2).await("b", 2));

        Replica restored = group.restored();
        assertThat(listed(restored, "rounds", "namespaces").get("latest")).isEqualTo(new long[] {301, 300});
        loseMajority(restored, 3_600_000);
        Map<?, ?> barrier = listed(restored, "waiting", "objects");
        assertThat((Long) barrier.get("time") - (Long) barrier.get("since")).isEqualTo(3_600_000);
        restored.send(named("x", 2).in(2).await("b", 2));
        assertThat(restored.state.view().takeRounds()).containsExactly(new RoundSummary(2, 1, 3_600_000, 3_600_000));
    }

    @Test
    void anAgeIncludesOnlyTheOutagesSinceItsStart() {
        GroupClocks clocks = new GroupClocks(0);
        clocks.advance(100, 100);
        clocks.advance(200, 8300);
        clocks.advance(400, 8700);
        clocks.advance(0, GroupClocks.AFTER_OUTAGE);
        clocks.advance(0, 68_700);

        ByteWriter saved = new ByteWriter();
        clocks.standstills.write(saved);
        Standstills restored = new Standstills();
        restored.restore(new ByteReader(saved.toArray()));
        assertThat(Standstills.addTo(700, restored.before(clocks.now))).isEqualTo(68_700);
        assertThat(Standstills.addTo(400, restored.before(clocks.now))).isEqualTo(60_400);
    }

    @Test
    void aHalfArrivedBarrierIsListedThoughNobodyWaitsUntilItOpens() {
        group.send(named("w", 1).in(2).call("barrier", "b", "arrive", 2, "ada", 0));
        assertThat(listed(group, "waiting", "objects").get("count")).isEqualTo(0L);

        group.send(named("x", 1).in(2).call("barrier", "b", "arrive", 2, "bob", 0));
        assertThat(all(group, "waiting", "objects")).isEmpty();
    }

    private static void loseMajority(Replica replica, long millis) {
        replica.state.advance(0, GroupClocks.AFTER_OUTAGE, Replies.NONE);
        replica.state.advance(0, replica.state.clusterTime() + millis, Replies.NONE);
    }

    private static Map<?, ?> listed(Replica replica, String method, String field) {
        List<?> all = all(replica, method, field);
        assertThat(all).hasSize(1);
        return (Map<?, ?>) all.getFirst();
    }

    private static List<?> all(Replica replica, String method, String field) {
        return (List<?>) ((Map<?, ?>) replica.call(reader().call("$range", "0", method))).get(field);
    }
}
