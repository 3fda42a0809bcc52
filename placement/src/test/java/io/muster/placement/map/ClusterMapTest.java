package io.muster.placement.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.placement.FakeCluster;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.plan.Genesis;
import io.muster.protocol.MalformedException;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterMapTest {
    @Test
    void foundersAgreeWhateverTheirOrder() {
        List<Member> founders =
                IntStream.range(0, 7).mapToObj(id -> Layouts.member(id, 3)).toList();

        assertThat(Genesis.plan("c", founders.reversed()).encode())
                .isEqualTo(Genesis.plan("c", founders).encode());
        assertThatThrownBy(() -> Genesis.plan("c", List.of(founders.getFirst(), founders.getFirst())))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void idsAreNeverReusedAndAnyOlderMapCatchesUpByChanges() {
        IdealCluster cluster = new IdealCluster(Layouts.founded(3, 0));
        List<ClusterMap> history = new ArrayList<>();
        for (int node = 3; node < 303; node++) {
            cluster.edit(edit -> edit.join(Layouts.member(3, 0)));
            history.add(cluster.map);
            assertThat(cluster.map.memberAt("host-3:7400").id()).isEqualTo(node);
            cluster.drain(node);
            cluster.settle();
        }
        ClusterMap newest = cluster.map;

        assertThat(newest.member(3)).as("forgotten").isNull();
        assertThat(newest.hasRemoved(3)).isTrue();
        assertThat(newest.hasRemoved(303)).isFalse();
        assertThat(ClusterMap.decode(newest.encode())).isEqualTo(newest);
        assertThat(history)
                .allMatch(old ->
                        old.withChanges(newest.changesSince(old.version())).equals(newest));
    }

    @Test
    void staleForeignAndGappedChangesAreIgnored() {
        ClusterMap first = Layouts.founded(3, 0);
        IdealCluster ours = new IdealCluster(first);
        IdealCluster theirs = new IdealCluster(Genesis.plan("other", first.members()));
        ours.join(2, 0);
        theirs.join(2, 0);

        assertThat(ours.map.withChanges(first.encode())).isSameAs(ours.map);
        assertThat(first.withChanges(theirs.map.encode())).isSameAs(first);
        assertThat(first.withChanges(ours.map.changesSince(2))).isSameAs(first);
    }

    @Test
    void aCutOrNewerMapIsRefused() {
        byte[] bytes = Layouts.founded(3, 0).encode();
        for (int length = 0; length < bytes.length; length++) {
            byte[] cut = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> ClusterMap.decode(cut)).isInstanceOf(MalformedException.class);
        }
        bytes[0] = 9;
        assertThatThrownBy(() -> ClusterMap.decode(bytes)).hasMessageContaining("format 9");
    }

    @Test
    void lateCopiesOfANodesCallsChangeNothing() {
        IdealCluster cluster = new IdealCluster(Layouts.founded(4, 0));
        Member original = cluster.map.member(1);
        Member moved = Member.of(1, "new:7400", "", "", "", "new").as(1, original.state(), original.changedAt());
        cluster.edit(edit -> edit.announce(moved));
        cluster.join(4, 0);
        cluster.settle();
        ClusterMap settled = cluster.map;

        cluster.edit(edit -> edit.announce(original));
        cluster.edit(edit -> edit.join(Layouts.member(5, 0)));
        cluster.edit(edit -> edit.report(0, Slots.COUNT / 16, 1));
        cluster.edit(edit -> edit.follow(2, List.of(Directive.of(Directive.Kind.GIVE_UP, 1))));

        assertThat(cluster.map).isSameAs(settled);
        assertThat(settled.addressOf(1)).isEqualTo("new:7400");
    }

    @Test
    void aDrainIsRefusedIfItLeavesTooFewNodesAndCanBeCalledOff() {
        FakeCluster cluster = new FakeCluster(4, 0, 1);
        cluster.run(500);

        assertThat(cluster.call(SystemTypes.CLUSTER, "drain", "host-1:7400")).isEqualTo(true);
        assertThat(cluster.call(SystemTypes.CLUSTER, "drain", 2)).asString().contains("add a node first");
        assertThat(cluster.call(SystemTypes.CLUSTER, "drain", "nobody:1"))
                .asString()
                .contains("not a member");
        assertThat(cluster.call(SystemTypes.CLUSTER, "cancel-drain", 1)).isEqualTo(true);

        cluster.runUntilHealthy();
        assertThat(cluster.copies).isZero();
    }
}
