package io.muster.placement.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListedNodesTest {
    private final Random random = new Random(1);

    @Test
    void noZoneHoldsAllTheListedNodesAtAnySizeOrOrder() {
        List<IntUnaryOperator> layouts = List.of(
                id -> id % 2,
                id -> id % 3,
                id -> id % 5,
                id -> id < 3 ? id : id / 8 % 3,
                id -> id < 3 ? id : random.nextInt(3),
                id -> Math.min(id, 2));
        for (IntUnaryOperator zoneOf : layouts) {
            for (int size = 3; size <= 200; size++) {
                List<Member> members = IntStream.range(0, size)
                        .mapToObj(id -> member(id, "zone-" + zoneOf.applyAsInt(id)))
                        .toList();
                for (int client = 0; client < 20; client++) {
                    List<Member> listed = ListedNodes.among(members, 8, random);

                    assertThat(listed).hasSize(Math.min(8, size)).doesNotHaveDuplicates();
                    assertThat(listed.stream().map(Member::zone).distinct())
                            .as("%d nodes", size)
                            .hasSizeGreaterThan(1);
                }
            }
        }
    }

    private static Member member(int id, String zone) {
        return new Member(
                id, "node:" + id, "", "", zone, "", Member.State.ACTIVE, 0, 0, List.of(), Member.Aside.NO, 0, false);
    }
}
