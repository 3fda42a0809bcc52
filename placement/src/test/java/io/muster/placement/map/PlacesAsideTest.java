package io.muster.placement.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.Member.Aside;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** 48 nodes have two places. */
class PlacesAsideTest {
    private ClusterMap map = Layouts.founded(48, 3);
    private final int first = 0;
    private final int second = strangerTo(first);
    private final int third = strangerTo(first, second);

    @Test
    void aFarSlowerNodeDisplacesTheLeastSlow() {
        ask(first, 35);
        ask(second, 25);
        ask(third, 49);
        assertThat(aside()).containsOnly(first, second);
        ask(third, 100);
        assertThat(aside()).containsOnly(first, third);
    }

    @Test
    void smallLagsAreAllAlike() {
        ask(first, 2);
        ask(second, 2);
        ask(third, 39);
        assertThat(aside()).containsOnly(first, second);
    }

    @Test
    void aPartnerMustBeOutdoneThoughAPlaceIsFree() {
        List<Integer> partners = map.groups().getFirst().nodes();
        ask(partners.get(0), 30);
        ask(partners.get(1), 50);
        assertThat(aside()).containsOnly(partners.get(0));
        ask(partners.get(1), 100);
        assertThat(aside()).containsOnly(partners.get(1));
    }

    @Test
    void aHolderIsJudgedByItsLatestFigure() {
        ask(first, 20);
        ask(second, 300);
        ask(first, 200);
        ask(second, 30);
        ask(third, 100);
        assertThat(aside()).containsOnly(first, third);
    }

    @Test
    void aCordonIsNeverDisplaced() {
        edit(edit -> edit.cordon(map.members().get(first)));
        ask(first, 20);
        ask(second, 30);
        ask(third, 500);
        assertThat(aside()).containsOnly(first, third);
        assertThat(map.asideOf(first)).isEqualTo(Aside.CORDONED);
    }

    private void ask(int node, int lagMillis) {
        edit(edit -> edit.standAside(node, map.members().get(node).changedAt(), Aside.SLOW_NETWORK, lagMillis));
    }

    private void edit(Consumer<MapEdit> change) {
        MapEdit edit = new MapEdit(map);
        change.accept(edit);
        map = ClusterMap.decode(edit.result().encode());
    }

    private List<Integer> aside() {
        return map.members().stream().map(Member::id).filter(map::isAside).toList();
    }

    private int strangerTo(Integer... others) {
        return IntStream.range(0, map.members().size())
                .filter(node -> map.groups().stream()
                        .map(GroupPlacement::nodes)
                        .allMatch(nodes -> !nodes.contains(node) || Collections.disjoint(nodes, List.of(others))))
                .findFirst()
                .orElseThrow();
    }
}
