package io.muster.state.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.LiveObject;
import io.muster.objects.map.DroppedMerges;
import io.muster.objects.map.LiveMap;
import io.muster.objects.values.Key;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.state.api.GroupState;
import io.muster.state.apply.StateMachine;
import io.muster.state.core.Hashes;
import io.muster.state.namespace.NamespaceState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Names for an operator the objects, and the keys of maps, in which two states from {@code GroupStates} differ. */
public final class Differences {
    private final List<String> phrases = new ArrayList<>();

    private Differences() {}

    public static List<String> between(GroupState first, GroupState second) {
        Map<String, LiveObject> inFirst = objectsOf(first);
        Map<String, LiveObject> inSecond = objectsOf(second);
        Set<String> names = new TreeSet<>(inFirst.keySet());
        names.addAll(inSecond.keySet());
        Differences found = new Differences();
        names.forEach(name -> found.compare(name, inFirst.get(name), inSecond.get(name)));
        found.phrases.replaceAll(phrase -> phrase.replaceAll("\\p{Cc}", "?"));
        return found.phrases;
    }

    private void compare(String name, @Nullable LiveObject first, @Nullable LiveObject second) {
        if (first == null || second == null) {
            phrases.add(name + " is only in the " + (first == null ? "second" : "first"));
        } else if (digestOf(first) != digestOf(second)) {
            int before = phrases.size();
            if (first instanceof LiveMap one && second instanceof LiveMap other) {
                compareKeys(name, one, other);
            }
            if (phrases.size() == before) {
                phrases.add(name + " differs");
            }
        }
    }

    private void compareKeys(String name, LiveMap first, LiveMap second) {
        first.forEachStored((key, value) -> {
            compareValues(name, key, value, second.stored(key));
            return true;
        });
        second.forEachStored((key, value) -> {
            if (first.stored(key) == null) {
                compareValues(name, key, null, value);
            }
            return true;
        });
    }

    private void compareValues(String name, Key key, @Nullable Object first, @Nullable Object second) {
        byte[] one = StoredValues.result(first);
        byte[] other = StoredValues.result(second);
        if (!Arrays.equals(one, other)) {
            String shown = DroppedMerges.show(one);
            String otherShown = DroppedMerges.show(other);
            phrases.add("in " + name + ", key '" + key + "' "
                    + (shown.equals(otherShown)
                            ? "differs"
                            : "holds " + shown + " in the first, and " + otherShown + " in the second"));
        }
    }

    private static Map<String, LiveObject> objectsOf(GroupState state) {
        Map<String, LiveObject> byName = new HashMap<>();
        for (NamespaceState space : ((StateMachine) state).namespaces().all()) {
            String where = space.generation == CallHeader.DEFAULT_NAMESPACE ? "" : " of namespace " + space.generation;
            space.objects.forEach((object, _) -> byName.put(
                    object.live.type().name() + " '" + new String(object.name, UTF_8) + "'" + where, object.live));
        }
        return byName;
    }

    private static long digestOf(LiveObject object) {
        LiveObject.Saved saved = object.save();
        ByteWriter out = new ByteWriter();
        long digest = 0;
        for (boolean more = true; more; ) {
            more = saved.writePart(out);
            byte[] part = out.take();
            digest = Hashes.chain(digest, Hashes.of(part, 0, part.length));
        }
        return digest;
    }
}
