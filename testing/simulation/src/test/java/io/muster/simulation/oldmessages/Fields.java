package io.muster.simulation.oldmessages;

import io.muster.placement.map.ClusterMap;
import io.muster.protocol.Payload;
import java.lang.reflect.RecordComponent;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.function.Failable;

/** Spells out what was read. Equal bytes alone would not show that two fields of one type have changed places. */
final class Fields {
    private Fields() {}

    static void add(String path, Object value, List<String> fields) {
        switch (value) {
            case Number _, Boolean _, Enum<?> _ -> fields.add(path + "=" + value);
            case String text -> fields.add(path + "=" + URLEncoder.encode(text, StandardCharsets.UTF_8));
            case Payload bytes -> add(path + ".length", bytes.length(), fields);
            case ClusterMap map -> add(path, List.of(map.version(), map.members(), map.groups()), fields);
            case Map<?, ?> map -> map.forEach((key, each) -> add(path + "." + key, each, fields));
            case Collection<?> items -> {
                int place = 0;
                for (Object item : items) {
                    add(path + "." + place++, item, fields);
                }
            }
            case Record _ -> {
                for (RecordComponent component : value.getClass().getRecordComponents()) {
                    var accessor = component.getAccessor();
                    accessor.setAccessible(true);
                    add(path + "." + component.getName(), Failable.get(() -> accessor.invoke(value)), fields);
                }
            }
            case null, default -> {} // Only its bytes are compared.
        }
    }
}
