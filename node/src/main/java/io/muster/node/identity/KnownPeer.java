package io.muster.node.identity;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What this run knows of the process that speaks for another node. */
final class KnownPeer {
    private static final long FRESH_MILLIS = 300;

    final int id;

    /** Null until a process has made good its claim. That one counts as accepted once the store has synced the write. */
    @Nullable
    DiskHistory history;

    long acceptingWrite;
    boolean accepted;

    /** Whether its epoch is among the watermarks. A bystander accepts a process that has yet to serve without that. */
    boolean isRecorded;

    boolean isRecordDurable;

    /** Whether it has said that it has had a primary, or been one. A stray copy never has. */
    boolean hasServed;

    /** Progress that it has reported, and that is not yet among its watermarks. */
    long writes;

    /** When the latest query that it has answered was sent. */
    long aliveAt;

    /** As of its latest claim. Null whenever the history is. */
    @Nullable
    Rank rank;

    boolean hasAcceptedUs;

    /** See {@link LocalEpoch#trustedIn}. */
    long trustedIn;

    /** The process of that node which refuses this folder, if any does. It need not be the accepted one. */
    long refusalBy = Epoch.NO_NONCE;

    @Nullable
    String refusalFrom;

    /** Whether it refuses this folder for lacking a whole run that has served. */
    boolean knowsOfSuccessor;

    boolean wasTrustedAtRefusal;

    long queriedAt;

    @Nullable
    Challenge challenge;

    /** Another process claims to be this node. */
    static final class Challenge {
        final long since;

        /** When each challenging process was first heard, by its nonce. */
        final Map<Long, Long> firstClaimAt = new HashMap<>();

        String address;
        long lastClaimAt;
        long probedAt;

        Challenge(String address, long now) {
            this.address = address;
            since = now;
        }
    }

    KnownPeer(int id) {
        this.id = id;
    }

    /** Whether the accepted process has just answered a query. */
    boolean isAliveAt(long now) {
        return accepted && now - aliveAt < FRESH_MILLIS;
    }

    boolean isEstablished() {
        return rank != null && rank.isEstablished();
    }

    boolean refusesUs() {
        return refusalBy != Epoch.NO_NONCE;
    }

    boolean acceptsUs() {
        return hasAcceptedUs && !refusesUs();
    }

    long nonce() {
        return history == null ? Epoch.NO_NONCE : history.current().nonce();
    }
}
