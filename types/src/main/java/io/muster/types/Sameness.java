package io.muster.types;

import org.jspecify.annotations.Nullable;

/**
 * Stands in for {@code ==} on objects in deployed code. What cannot change may be shared, and then comes back as equal copies,
 * so nobody can say whether two of those were one object. Every other answer is the one that plain Java gives.
 */
public final class Sameness {
    private Sameness() {}

    /** Ends the call if the answer could depend on copying. */
    @SuppressWarnings("ReferenceEquality")
    public static boolean isSame(@Nullable Object one, @Nullable Object other) {
        if (one != other && one != null && other != null && isCopied(one) && one.equals(other)) {
            throw Meter.current()
                    .stop("compared two equal " + one.getClass().getSimpleName()
                            + " objects with == or !=, but what is stored or sent is a copy: use equals");
        }
        return one == other;
    }

    private static boolean isCopied(Object value) {
        if (value instanceof Enum) {
            return false;
        } else if (value instanceof Record) {
            return value.getClass().getClassLoader() instanceof JarLoader loader && loader.isCopied(value.getClass());
        }
        Container container = Container.of(value);
        return container == null ? PlainData.isScalar(value) : container.isFixed();
    }
}
