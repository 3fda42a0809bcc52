package io.muster.node.relay;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a connection may do.
 *
 * @param run the only namespace that it reaches, if it is confined to one
 * @param prefix how the names of all the namespaces that it reaches begin, if it is a tenant's
 * @param holder who that is, for the log
 * @param revoked whether its token has been withdrawn since it was shown
 */
public record Role(Rank rank, @Nullable Run run, @Nullable String prefix, String holder, BooleanSupplier revoked) {
    public static final Role CLIENT = new Role(Rank.CLIENT, null, () -> false);
    public static final Role OPERATOR = new Role(Rank.OPERATOR, null, () -> false);
    public static final Role NODE = new Role(Rank.NODE, null, () -> false);
    public static final Role MONITOR = new Role(Rank.MONITOR, null, () -> false);

    public enum Rank {
        CLIENT,
        /** May also call the system types that change the cluster. */
        OPERATOR,
        /** The node itself, whose housekeeping calls methods that nobody else may. */
        NODE,
        /** May only look at the cluster, and not into any object. */
        MONITOR
    }

    /** One life of a namespace in one cluster. */
    public record Run(String clusterId, String name, long generation) {}

    public Role(Rank rank, @Nullable Run run, BooleanSupplier revoked) {
        this(rank, run, null, "a client", revoked);
    }

    public static Role ofTenant(String prefix) {
        return new Role(Rank.CLIENT, null, prefix, "the tenant " + prefix, CLIENT.revoked);
    }

    /** The role of a run token that this role's token has signed. */
    public Role confinedTo(Run only) {
        return new Role(Rank.CLIENT, only, prefix, holder, revoked);
    }

    public Role heldBy(String newHolder, BooleanSupplier isWithdrawn) {
        return new Role(rank, run, prefix, newHolder, isWithdrawn);
    }

    public boolean isOperator() {
        return rank == Rank.OPERATOR;
    }

    public boolean isNode() {
        return rank == Rank.NODE;
    }

    public boolean isMonitor() {
        return rank == Rank.MONITOR;
    }

    /** Whether it is a monitor's, a tenant's or a run's. */
    public boolean isLimited() {
        return isMonitor() || prefix != null || run != null;
    }

    public boolean isRevoked() {
        return revoked.getAsBoolean();
    }
}
