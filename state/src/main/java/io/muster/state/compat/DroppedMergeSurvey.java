package io.muster.state.compat;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.map.DroppedMerges;
import io.muster.objects.map.LiveMap;
import io.muster.protocol.CallHeader;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Names for an operator the keys that a group's {@link DroppedMerges} has in doubt. */
public final class DroppedMergeSurvey {
    private DroppedMergeSurvey() {}

    public static List<String> of(GroupNamespaces group) {
        List<String> phrases = new ArrayList<>();
        forEachMap(
                group,
                (name, map) -> group.clocks
                        .droppedMerges
                        .describe(map)
                        .forEach(key -> phrases.add("in map " + name + ", " + key)));
        return phrases.stream()
                .map(phrase -> phrase.replaceAll("\\p{Cc}", "?"))
                .sorted()
                .toList();
    }

    public static boolean findsContest(GroupNamespaces group) {
        boolean[] found = {false};
        forEachMap(group, (_, map) -> found[0] |= group.clocks.droppedMerges.isContested(map));
        return found[0];
    }

    private static void forEachMap(GroupNamespaces group, BiConsumer<String, LiveMap> visitor) {
        if (group.clocks.droppedMerges.isEmpty()) {
            return;
        }
        for (NamespaceState space : group.all()) {
            String where = space.generation == CallHeader.DEFAULT_NAMESPACE ? "" : " of namespace " + space.generation;
            space.objects.forEach((object, _) -> {
                if (object.live instanceof LiveMap map) {
                    visitor.accept("'" + new String(object.name, UTF_8) + "'" + where, map);
                }
            });
        }
    }
}
