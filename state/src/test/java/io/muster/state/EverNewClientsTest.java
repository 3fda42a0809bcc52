package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.state.core.Room;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each unnamed client's last record stays for two minutes, and nothing makes a connection keep to one id. */
class EverNewClientsTest {
    private static final long NAMESPACE = 7;
    private static final long CALLS = 20_000;
    private static final long SLIGHT_BYTES = 1 << 20;
    private static final long CAPACITY = 100 << 20;

    private final Replica group = new Replica();

    @Test
    void oneClientsCallsLeaveLittle() {
        passTheQuota();
        assertThat(growthBy(call -> Caller.generated(1, call).floor(call))).isLessThan(SLIGHT_BYTES);
    }

    @Test
    @ExpectedToFail(
            value = "a quota stops no unnamed call that adds only a record",
            withExceptions = AssertionError.class)
    void norDoThoseOfNewClientsInANamespaceThatIsOverItsQuota() {
        passTheQuota();
        assertThat(growthBy(EverNewClientsTest::firstCallOf)).isLessThan(SLIGHT_BYTES);
    }

    @Test
    @ExpectedToFail(value = "a new client's refusal is always recorded", withExceptions = AssertionError.class)
    void norOnANodeThatCanBearNoMore() {
        overfill();
        assertThat(growthBy(EverNewClientsTest::firstCallOf)).isLessThan(SLIGHT_BYTES);
    }

    /** Which is why it cannot simply be put off. */
    @Test
    void aNewClientCanEmptySuchANode() {
        group.call(firstCallOf(1).call("queue", "jobs", "put", 5));
        overfill();

        assertThat(group.call(firstCallOf(2).call("queue", "jobs", "put", 6))).isEqualTo(Status.FULL);
        assertThat(group.call(firstCallOf(3).call("queue", "jobs", "delete"))).isEqualTo(true);
    }

    private void passTheQuota() {
        group.call(firstCallOf(0).add("trees"));
        group.call(Caller.logged().call("$range", "0", "over-quota", (Object) new long[] {NAMESPACE}));
    }

    private void overfill() {
        group.full = true;
        group.state.allow(new Room(0, -CAPACITY, -CAPACITY / 2, false)
                .withCapacity(CAPACITY)
                .withExcess(CAPACITY / 2));
    }

    private long growthBy(LongFunction<Caller> callers) {
        long before = group.state.view().bytes();
        for (long call = 1; call <= CALLS; call++) {
            group.send(callers.apply(call).in(NAMESPACE).add("trees"));
        }
        return group.state.view().bytes() - before;
    }

    private static Caller firstCallOf(long client) {
        return Caller.generated(client, 1).floor(1).in(NAMESPACE);
    }
}
