package io.muster.placement.map;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Chooses the few nodes of which a client is told, so that the loss of any one zone leaves it some. */
public final class ListedNodes {
    private ListedNodes() {}

    public static List<Member> among(List<Member> serving, int most, RandomGenerator random) {
        if (serving.isEmpty()) {
            return serving;
        }
        List<Member> byZone =
                serving.stream().sorted(Comparator.comparing(Member::zone)).toList();
        int count = Math.min(most, byZone.size());
        int first = random.nextInt(byZone.size());
        List<Member> listed = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            listed.add(byZone.get((first + i * byZone.size() / count) % byZone.size()));
        }
        String zone = listed.getFirst().zone();
        if (listed.stream().allMatch(member -> member.zone().equals(zone))) {
            List<Member> elsewhere = byZone.stream()
                    .filter(member -> !member.zone().equals(zone))
                    .toList();
            if (!elsewhere.isEmpty()) {
                listed.set(count - 1, elsewhere.get(random.nextInt(elsewhere.size())));
            }
        }
        return listed;
    }
}
