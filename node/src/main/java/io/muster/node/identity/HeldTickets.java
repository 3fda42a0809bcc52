package io.muster.node.identity;

import io.muster.node.identity.Handshake.TicketHeld;
import io.muster.node.identity.Handshake.TicketHonoured;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The tickets that stopped peers have left here, as {@link LocalTicket} describes. One is used up in the very write that
 * accepts its owner's next epoch, so of all the copies of a folder at most one gets it.
 */
final class HeldTickets {
    private static final int KEY = -103;
    private static final long REPEAT_MILLIS = 50;
    private static final int REPEATS = 60;

    private final Store store;
    private final Contacts contacts;
    private final LocalReplicas replicas;
    private final Map<Integer, Watermark> byOwner = new TreeMap<>();
    private final Map<Long, Redemption> redemptions = new TreeMap<>();
    private long savingWrite;
    private long nextRepeatAt;

    private record Redemption(KnownPeer owner, int repeatsLeft) {}

    HeldTickets(Store store, Store.Contents contents, Contacts contacts, LocalReplicas replicas) {
        this.store = store;
        this.contacts = contacts;
        this.replicas = replicas;
        for (var in = new ByteReader(contents.records().getOrDefault(KEY, new byte[0])); in.hasMore(); ) {
            byOwner.put(in.natural(), Watermark.read(in));
        }
    }

    /** The owner repeats itself until the ticket is durable. */
    void onTicket(KnownPeer owner, Watermark ticket) {
        if (!owner.accepted || owner.nonce() != ticket.epoch().nonce()) {
            return;
        }
        if (!ticket.equals(byOwner.put(owner.id, ticket))) {
            save();
        } else if (store.synced() >= savingWrite) {
            contacts.send(owner, new TicketHeld(owner.nonce()));
        }
    }

    boolean holdsOneOf(KnownPeer owner) {
        return byOwner.containsKey(owner.id);
    }

    /** Comes just before the write that accepts this history, in the same flush. */
    void onAccepting(KnownPeer owner, DiskHistory history, List<Watermark> known) {
        Watermark ticket = byOwner.get(owner.id);
        if (ticket != null && !ticket.epoch().equals(history.current())) {
            byOwner.remove(owner.id);
            save();
            // Runs in between that are unknown here leave the ticket good for a copy from before them, and this folder
            // has all that such a copy has. After a known one, it could be an old copy of what that run wrote.
            boolean knowsOfRunBetween = LongStream.concat(
                            known.stream().mapToLong(run -> run.epoch().number()), LongStream.of(owner.trustedIn))
                    .anyMatch(run ->
                            ticket.isBefore(run) && run < history.current().number());
            if (history.includes(ticket) && !knowsOfRunBetween) {
                redemptions.put(history.current().nonce(), new Redemption(owner, REPEATS));
            }
        }
    }

    /** An old copy of this disk could hold a ticket that has been used, so this disk must be proven first. */
    void tick(long now) {
        if (redemptions.isEmpty() || now < nextRepeatAt || !replicas.isDiskProven()) {
            return;
        }
        nextRepeatAt = now + REPEAT_MILLIS;
        redemptions.replaceAll((nonce, redemption) -> {
            if (redemption.owner.nonce() != nonce) {
                return new Redemption(redemption.owner, 0);
            } else if (!redemption.owner.accepted || store.synced() < savingWrite) {
                return redemption;
            }
            contacts.send(redemption.owner, new TicketHonoured(nonce));
            return new Redemption(redemption.owner, redemption.repeatsLeft - 1);
        });
        redemptions.values().removeIf(redemption -> redemption.repeatsLeft == 0);
    }

    /** This disk has proved to be an old copy. */
    void discardAll() {
        byOwner.clear();
        redemptions.clear();
        save();
    }

    private void save() {
        ByteWriter out = new ByteWriter();
        byOwner.forEach((owner, ticket) -> ticket.write(out.varint(owner)));
        store.saveRecord(KEY, out.toArray());
        savingWrite = store.written();
    }
}
