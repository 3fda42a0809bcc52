package io.muster.client.engine.leases;

import io.muster.protocol.ByteReader;
import java.util.function.LongConsumer;

/** A lease that this client has asked for. It covers the wait as well as the grant. */
public final class OwnLease {
    final String type;
    final String object;

    /** Names it from the request on, when it has no number yet. */
    final byte[] key;

    /** The group's term began no earlier than this. */
    ClockReading sure;

    /** 0 until it is granted. */
    public long number;

    /** Whether it may have been given a term that nobody would want to wait out. */
    boolean hasLongTerm;

    long renewAt;
    boolean isRenewalUnanswered;

    /** Runs with each automatic renewal. */
    LongConsumer atRenewal = now -> {};

    OwnLease(String type, String object, byte[] key, ClockReading sure) {
        this.type = type;
        this.object = object;
        this.key = key;
        this.sure = sure;
    }

    /** A renewal that began then has succeeded. */
    void renewedAt(ClockReading began) {
        sure = began.nanos() >= sure.nanos() ? began : sure;
    }

    LeaseHolder holder() {
        return new LeaseHolder(type, object, new ByteReader(key).i64());
    }

    LeaseName name() {
        return new LeaseName(type, object, number);
    }
}
