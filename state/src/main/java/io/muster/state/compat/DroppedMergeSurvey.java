package io.muster.state.compat;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.map.DroppedMerges;
import io.muster.objects.map.LiveMap;
import io.muster.protocol.CallHeader;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import java.util.ArrayList;
import java.util.List;

/** Names for an operator the keys that a group's {@link DroppedMerges} has in doubt. */
public final class DroppedMergeSurvey {
    private DroppedMergeSurvey() {}

    public static List<String> of(GroupNamespaces group) {
        DroppedMerges merges = group.clocks.droppedMerges;
        if (merges.isEmpty()) {
            return List.of();
        }
        List<String> phrases = new ArrayList<>();
        for (NamespaceState space : group.all()) {
            String where = space.generation == CallHeader.DEFAULT_NAMESPACE ? "" : " of namespace " + space.generation;
            space.objects.forEach((object, _) -> {
                if (object.live instanceof LiveMap map) {
                    merges.describe(map)
                            .forEach(key -> phrases.add(
                                    "in map '%s'%s, %s".formatted(new String(object.name, UTF_8), where, key)));
                }
            });
        }
        return phrases.stream()
                .map(phrase -> phrase.replaceAll("\\p{Cc}", "?"))
                .sorted()
                .toList();
    }
}
