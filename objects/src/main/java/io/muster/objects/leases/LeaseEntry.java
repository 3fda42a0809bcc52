package io.muster.objects.leases;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One request for an item or for permits, from its arrival until it is confirmed, released or expires.
 *
 * @param key what its client calls it, or null if an earlier release granted it
 * @param waiter its parked call while it waits, and then 0
 * @param number 0 while it waits
 * @param amount how many permits it is for, or which items, as {@link LiveQueue} counts them
 * @param expiry on the group's clock
 * @param hasTerm whether its holder chose the expiry, which automatic renewals must then leave alone
 */
record LeaseEntry(@Nullable UUID key, long waiter, long number, long amount, long expiry, boolean hasTerm) {
    /** Only earlier releases granted leases with this expiry. */
    static final long NEVER = Long.MAX_VALUE;

    static LeaseEntry read(ByteReader in) {
        UUID key = in.bool() ? new UUID(in.i64(), in.i64()) : null;
        return new LeaseEntry(key, in.varint(), in.varint(), in.varint(), in.varint(), in.bool());
    }

    void write(ByteWriter out) {
        out.bool(key != null);
        if (key != null) {
            out.i64(key.getMostSignificantBits()).i64(key.getLeastSignificantBits());
        }
        out.varint(waiter).varint(number).varint(amount).varint(expiry).bool(hasTerm);
    }

    boolean isGranted() {
        return number != 0;
    }

    LeaseEntry until(long newExpiry, boolean isChosen) {
        return new LeaseEntry(key, waiter, number, amount, newExpiry, isChosen);
    }
}
