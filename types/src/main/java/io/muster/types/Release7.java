package io.muster.types;

import io.muster.ext.deployed.Program;

/** Until a cluster is raised, its replicas of release 0.7.0 must get the same outcomes, or the type would be fenced. */
final class Release7 {
    private static final ScopedValue<Boolean> IMITATED = ScopedValue.newInstance();

    private Release7() {}

    static Program imitatedBy(Program program) {
        return (type, state, method, arguments) ->
                ScopedValue.where(IMITATED, true).call(() -> program.run(type, state, method, arguments));
    }

    static boolean isImitated() {
        return IMITATED.isBound();
    }
}
