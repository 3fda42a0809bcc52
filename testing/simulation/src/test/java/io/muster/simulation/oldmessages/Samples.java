package io.muster.simulation.oldmessages;

import io.muster.protocol.Payload;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.lang3.ClassUtils;
import org.apache.commons.lang3.function.Failable;

/** Makes up records whose fields all differ, for messages that a simulated cluster sends seldom or full of zeros. */
final class Samples {
    private final int variant;
    private int count;

    /** Between them, the variants give each flag both values, and each enum all of its constants. */
    Samples(int variant) {
        this.variant = variant;
    }

    Object of(Type type) {
        if (type instanceof ParameterizedType generic) {
            Type[] parts = generic.getActualTypeArguments();
            return generic.getRawType() == Map.class ? mapOf(parts[0], parts[1]) : List.of(of(parts[0]));
        }
        Class<?> plain = ClassUtils.primitiveToWrapper((Class<?>) type);
        int number = ++count;
        if (plain.isEnum()) {
            return plain.getEnumConstants()[variant % plain.getEnumConstants().length];
        } else if (plain.isRecord()) {
            return recordOf(plain);
        }
        return switch (plain.getSimpleName()) {
            case "Boolean" -> (number >> variant) % 2 == 0;
            case "Integer" -> number;
            case "Long" -> 1000L * number;
            case "String" -> "text-" + number;
            case "byte[]" -> new byte[] {(byte) number, 2};
            case "Payload" -> Payload.of(new byte[] {(byte) number, 2});
            default -> Failable.get(() -> plain.getConstructor().newInstance());
        };
    }

    private Map<Object, Object> mapOf(Type key, Type value) {
        Map<Object, Object> map = new LinkedHashMap<>();
        Object[] keys =
                key instanceof Class<?> plain && plain.isEnum() ? plain.getEnumConstants() : new Object[] {of(key)};
        for (Object each : keys) {
            map.put(each, of(value));
        }
        return map;
    }

    private Object recordOf(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Object[] values =
                Stream.of(components).map(each -> of(each.getGenericType())).toArray();
        return Failable.get(() -> {
            Constructor<?> constructor = type.getDeclaredConstructor(
                    Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(values);
        });
    }
}
