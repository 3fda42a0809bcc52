package io.muster.node.identity;

import io.muster.node.identity.Handshake.Ticket;
import io.muster.storage.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a node that stops cleanly while a partner is down prove its disk at its next start, on any machine. It ceases to
 * promise anything, and leaves its last watermark with one peer, which honours it once. It gives up its replicas' trust
 * for that, since otherwise the mark could vouch for one copy of the folder and the ticket for another.
 */
final class LocalTicket {
    private static final Logger LOG = LoggerFactory.getLogger(LocalTicket.class);

    private static final long ASK_EVERY_MILLIS = 50;
    private static final long LONGEST_WAIT_MILLIS = 2000;

    private enum Stage {
        SERVING,
        STOPPING,
        LEAVING_TICKET,
        DONE
    }

    private final int self;
    private final Store store;
    private final LocalEpoch own;
    private final Contacts contacts;
    private final LocalReplicas replicas;
    private Stage stage = Stage.SERVING;
    private @Nullable KnownPeer holder;
    private long lastWrite;
    private long nextAskAt;
    private long givesUpAt;
    private long waitsForHolderUntil = Long.MAX_VALUE;

    LocalTicket(int self, Store store, LocalEpoch own, Contacts contacts, LocalReplicas replicas) {
        this.self = self;
        this.store = store;
        this.own = own;
        this.contacts = contacts;
        this.replicas = replicas;
    }

    void beginShutdown() {
        stage = stage == Stage.SERVING ? Stage.STOPPING : stage;
    }

    boolean isStopping() {
        return stage != Stage.SERVING;
    }

    boolean isDone() {
        return stage == Stage.DONE;
    }

    void onHeld() {
        if (stage == Stage.LEAVING_TICKET) {
            stage = Stage.DONE;
        }
    }

    void tick(long now, boolean hasHandedOver) {
        if (stage == Stage.STOPPING && hasHandedOver) {
            waitsForHolderUntil = Math.min(waitsForHolderUntil, now + LONGEST_WAIT_MILLIS);
            chooseHolder(now);
        }
        if (stage == Stage.LEAVING_TICKET && now >= givesUpAt) {
            stage = Stage.DONE;
        }
        if (now >= nextAskAt) {
            nextAskAt = now + ASK_EVERY_MILLIS;
            if (stage == Stage.STOPPING) {
                partners().forEach(partner -> contacts.query(partner, contacts.addressOf(partner)));
            } else if (stage == Stage.LEAVING_TICKET && holder != null && own.durableWrites() >= lastWrite) {
                contacts.send(holder, new Ticket(new Watermark(own.epoch(), lastWrite)));
            }
        }
    }

    /** With every partner up, the mark or their word will do, and neither depends on one peer. */
    private void chooseHolder(long now) {
        List<KnownPeer> partners = partners();
        List<KnownPeer> alive =
                partners.stream().filter(peer -> peer.isAliveAt(now)).toList();
        holder = alive.stream().filter(KnownPeer::isEstablished).findFirst().orElse(null);
        if (holder == null && now < waitsForHolderUntil && alive.size() < partners.size()) {
            return; // A partner may only be slow, and without a ticket its groups would wait for one that is down.
        }
        if (holder == null || alive.size() == partners.size() || !replicas.isDiskProven()) {
            stage = Stage.DONE;
            return;
        }
        LOG.info(
                "A peer is down, so node {} is left a ticket that will vouch for this disk at its next start",
                holder.id);
        replicas.suspend();
        lastWrite = store.written();
        givesUpAt = now + LONGEST_WAIT_MILLIS;
        stage = Stage.LEAVING_TICKET;
    }

    private List<KnownPeer> partners() {
        return contacts.allBut(self, replicas.partners());
    }
}
