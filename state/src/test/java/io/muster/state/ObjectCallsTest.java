package io.muster.state;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.logged;
import static io.muster.state.Caller.named;
import static io.muster.state.Caller.reader;
import static io.muster.state.Inbox.WAITING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.protocol.Status;
import io.muster.state.api.HotObject;
import io.muster.state.core.Slots;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObjectCallsTest {
    private final Replica group = new Replica();

    @Test
    void readsAndRefusedCallsCreateNothing() {
        assertThat(group.counter("c")).isEqualTo(0L);
        assertThat(group.call(named("w", 1).call("counter", "c", "get"))).isEqualTo(0L);
        assertThat(group.call(named("w", 2).call("counter", "c", "add"))).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(group.call(named("w", 3).call("counter", "c", "dance"))).isEqualTo(Status.NO_SUCH_METHOD);
        assertThat(group.call(named("w", 4).call("teapot", "c", "add", 1))).isEqualTo(Status.NO_SUCH_METHOD);
        assertThat(group.call(reader().add("c"))).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(group.call(logged().add("c"))).isEqualTo(Status.BAD_ARGUMENT);

        assertThat(group.state.view().objectCount()).isZero();
    }

    @Test
    void aWrongTypeIsNamedBesideTheRightOne() {
        group.send(named("w", 1).add("c"));

        assertThat(group.message(reader().call("map", "c", "size"))).isEqualTo("'c' is a counter, not a map");
        assertThat(group.call(named("w", 2).call("map", "c", "delete"))).isEqualTo(Status.WRONG_TYPE);
        assertThat(group.call(reader().call("counter", "c", "delete"))).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(group.counter("c")).isEqualTo(1L);
    }

    @Test
    void aMethodThatMisbehavesGivesTheSameErrorOnEveryReplica() {
        Replica twin = new Replica();
        for (Replica replica : List.of(group, twin)) {
            assertThat(replica.call(named("w", 1).call("odd", "o", "throw"))).isEqualTo(Status.FAILED);
            assertThat(replica.call(named("w", 2).call("odd", "o", "ignore"))).isEqualTo(Status.FAILED);
            assertThat(replica.call(named("w", 3).call("odd", "o", "sneak"))).isEqualTo(Status.FAILED);
            assertThat(replica.call(named("w", 4).call("odd", "o", "huge"))).isEqualTo(Status.TOO_LARGE);
        }

        assertThat(group.state.view().millisUntilDue()).isEqualTo(Long.MAX_VALUE);
        assertThat(group.digest()).isEqualTo(twin.digest());
    }

    @Test
    void anErrorIsNeverACallsResult() {
        assertThatThrownBy(() -> group.send(named("w", 1).call("odd", "o", "die")))
                .isInstanceOf(OutOfMemoryError.class);
        assertThat(group.inbox.results).isEmpty();
    }

    @Test
    void systemObjectsLiveInTheDirectoryTakeUnrecordedCallsAndCannotBeDeleted() {
        Replica directory = new Replica(Replica.STATES.empty(Slots.DIRECTORY, Slots.DIRECTORY + 1));
        directory.full = true;

        assertThat(group.call(logged().call("$odd", "o", "stay"))).isEqualTo(Status.WRONG_GROUP);
        assertThat(directory.call(logged().call("$odd", "o", "stay"))).isEqualTo(WAITING);
        assertThat(directory.call(named("w", 1).call("$odd", "p", "self-wake"))).isEqualTo(true);
        assertThat(directory.call(logged().call("$odd", "o", "delete"))).isEqualTo(Status.NO_SUCH_METHOD);
        assertThat(directory.restored().state.view().waiterCount()).isEqualTo(1);
    }

    @Test
    void theHottestObjectIsFoundEvenInARegularPattern() {
        for (int i = 0; i < 20_000; i++) {
            group.send(generated(1, i).floor(i).add(i % 4 == 1 ? "hot" : "cold" + i % 500));
        }

        HotObject hottest = group.state.view().takeHottest().getFirst();
        assertThat(hottest.name()).isEqualTo("hot");
        assertThat(hottest.calls()).isBetween(3500L, 6500L);
        assertThat(group.state.view().takeHottest()).isEmpty();
    }
}
