package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.ObjectType.Effect;
import io.muster.objects.simple.LiveCounter;
import io.muster.protocol.CallView;
import io.muster.protocol.Versions;
import io.muster.state.api.GroupState;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A group follows the marks of its own entries, in its methods, its reads and its snapshots. */
class VersionTest {
    private static final DeclaredType OLD_COUNTER = new DeclaredType("counter", LiveCounter.TYPE::create, Map.of());
    private static final GroupStates OLD_RELEASE = new GroupStates(List.of(OLD_COUNTER), 1000);
    private static final GroupStates NEW_RELEASE = new GroupStates(
            List.of(OLD_COUNTER.withMethodsSince(Versions.CURRENT, Map.of("add", Effect.UPDATES, "get", Effect.READS))),
            1000);

    private final Replica group = unraised(NEW_RELEASE);

    @Test
    void anUnraisedGroupRefusesANewMethodJustAsTheOldReleaseDoes() {
        Replica old = unraised(OLD_RELEASE);

        assertThat(group.message(add(1))).isEqualTo(old.message(add(1))).contains("has no method 'add'");
        assertThat(group.digest()).isEqualTo(old.digest());
        group.under(LogRules.CURRENT);
        assertThat(group.call(add(2))).isEqualTo(1L);
    }

    @Test
    void aSnapshotAndASplitKeepTheVersionForReadsThatComeBeforeAnyEntry() {
        assertThat(formatOfSnapshot()).isEqualTo(Versions.PREVIOUS);
        assertThat(restored().message(get())).contains("has no method 'get'");

        group.under(LogRules.CURRENT);
        assertThat(formatOfSnapshot()).isEqualTo(Versions.CURRENT);
        assertThat(restored().call(get())).isEqualTo(0L);
        assertThat(group.state.splitOff(Slots.COUNT / 2).view().version()).isEqualTo(Versions.CURRENT);
    }

    private static Replica unraised(GroupStates states) {
        return new Replica(states, states.empty(0, Slots.COUNT, Versions.PREVIOUS)).under(LogRules.VERSION_7);
    }

    private int formatOfSnapshot() {
        return Replica.drain(group.state.freeze()).getFirst()[0];
    }

    private Replica restored() {
        GroupState.Restorer restorer = NEW_RELEASE.restorer();
        Replica.drain(group.state.freeze()).forEach(restorer::add);
        return new Replica(NEW_RELEASE, restorer.finish());
    }

    private static CallView add(long sequence) {
        return Caller.generated(1, sequence).call("counter", "c", "add", 1);
    }

    private static CallView get() {
        return Caller.reader().call("counter", "c", "get");
    }
}
