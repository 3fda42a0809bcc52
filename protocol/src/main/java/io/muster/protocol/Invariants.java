package io.muster.protocol;

/** Checks that stay on in production: a broken invariant must stop the node rather than spread. */
public final class Invariants {
    private Invariants() {}

    public static void invariant(boolean holds, String claim) {
        if (!holds) {
            throw new AssertionError("broken invariant: " + claim);
        }
    }

    public static void invariant(boolean holds, String claim, long first, long second) {
        if (!holds) {
            throw new AssertionError("broken invariant: " + claim + " (" + first + ", " + second + ")");
        }
    }
}
