package io.muster.types;

import io.muster.client.types.Order;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds state outside a type's objects. Whatever a static field reaches is shared by all of them on one node, and lost when
 * it restarts, so none of it may be able to change.
 */
final class Constants {
    /** Their fields are closed to us, or are caches. */
    private static final List<Class<?>> IMMUTABLE = List.of(
            Character.class,
            BigInteger.class,
            BigDecimal.class,
            MathContext.class,
            Pattern.class,
            Locale.class,
            Charset.class,
            ByteOrder.class,
            HexFormat.class,
            Base64.Encoder.class,
            Base64.Decoder.class,
            Class.class,
            Enum.class);

    private static final Pattern FIXED_CONTAINERS = Pattern.compile(
            "java\\.util\\.(ImmutableCollections\\$.*|Collections\\$(Empty|Singleton|Copies)(List|Set|Map))");
    private static final Class<?> ARRAY_VIEW = Arrays.asList().getClass();

    private final JarLoader loader;
    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    private Constants(JarLoader loader) {
        this.loader = loader;
    }

    /** Null if all their static fields are constants. An enum's constants are such fields. */
    static @Nullable String flawOf(List<Class<?>> classes, JarLoader loader) {
        Constants constants = new Constants(loader);
        for (Class<?> type : classes) {
            for (Field field : type.getDeclaredFields()) {
                // The compiler's own, such as a switch's table, are out of the source's reach.
                if (Modifier.isStatic(field.getModifiers()) && !field.isSynthetic()) {
                    field.setAccessible(true);
                    String changeable = constants.changeableIn(Internals.read(field, null));
                    if (changeable != null) {
                        return type.getName() + "." + field.getName() + " is shared by all objects, but " + changeable
                                + " in it can change: keep state in an object's own fields, and make constants of"
                                + " final fields, List.of, Set.of and Map.of";
                    }
                }
            }
        }
        return null;
    }

    /** Names the first thing in the value that can change, if any can. */
    private @Nullable String changeableIn(@Nullable Object value) {
        if (value == null || PlainData.isScalar(value) || isImmutable(value) || !seen.add(value)) {
            return null;
        }
        Class<?> type = value.getClass();
        Object wrapped = Internals.wrappedBy(value);
        if (wrapped != null) {
            // Any other way to what is wrapped starts at a static field too, and is refused there.
            boolean readsChangeNothing = Container.of(wrapped) != null
                    || wrapped.getClass() == EnumMap.class
                    || ARRAY_VIEW.isInstance(wrapped);
            return readsChangeNothing ? changeableAmong(partsOf(wrapped)) : changeableIn(wrapped);
        } else if (FIXED_CONTAINERS.matcher(type.getName()).matches() && isContainer(value)) {
            return changeableAmong(partsOf(value));
        } else if (type.isArray()) {
            return "the " + type.getSimpleName();
        }
        List<Field> fields = Internals.fieldsOf(type);
        for (Field field : fields) {
            if (!loader.isFinal(field) || !field.canAccess(value)) {
                return field.getDeclaringClass().getClassLoader() == loader
                        ? "the field " + field.getName()
                        : "the " + type.getName();
            }
        }
        return changeableAmong(fields.stream().map(field -> Internals.read(field, value)));
    }

    private @Nullable String changeableAmong(Stream<?> parts) {
        return parts.map(this::changeableIn)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private boolean isImmutable(Object value) {
        return value.getClass().getClassLoader() != loader
                && IMMUTABLE.stream().anyMatch(type -> type.isInstance(value));
    }

    private static boolean isContainer(Object value) {
        return value instanceof Collection || value instanceof Map;
    }

    private static Stream<?> partsOf(Object container) {
        Order order = Order.of(container);
        return Stream.concat(
                Stream.ofNullable(order == null ? null : order.comparator()),
                container instanceof Map<?, ?> map
                        ? Stream.concat(map.keySet().stream(), map.values().stream())
                        : ((Collection<?>) container).stream());
    }
}
