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
        if (isInDoubt(one, other)) {
            throw refusal();
        }
        return one == other;
    }

    @SuppressWarnings("ReferenceEquality")
    public static boolean isInDoubt(@Nullable Object one, @Nullable Object other) {
        return one != other && one != null && other != null && isCopied(one) && one.equals(other);
    }

    /** For a comparison that does more on one way than on the other. */
    public static boolean isInDoubtOfEffect(@Nullable Object one, @Nullable Object other) {
        boolean isInDoubt = isInDoubt(one, other);
        if (isInDoubt && !Release7.isImitated()) {
            throw refusal();
        }
        return isInDoubt;
    }

    /** At the end of a comparison. If it has missed its short cut to 0 for a copy, the long way must lead there too. */
    public static int requireTie(int order, boolean wasInDoubt) {
        if (wasInDoubt && order != 0) {
            throw refusal();
        }
        return order;
    }

    private static Error refusal() {
        return Meter.current()
                .stop("compared two equal objects with == or !=, but what is stored or sent is a copy: use equals");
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
