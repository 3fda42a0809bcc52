package io.muster.state.apply;

import io.muster.protocol.CallHeader;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waiter;
import io.muster.state.records.Client;
import io.muster.state.records.Envelope;
import io.muster.state.table.Item;
import io.muster.state.table.KeyTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pulls into the cache what a run of calls is about to use. A call follows several pointers, each a miss that waits for
 * the one before. Following the same pointer of every call before the next lets the misses overlap. It only reads.
 *
 * <p>Its arrays are new each time, since storing pointers in old ones is what costs under a generational collector.
 */
final class Prefetcher {
    /** A smaller table and its items stay in the cache. */
    private static final int LEAST_ITEMS = 256;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    /** All the arithmetic comes first, since misses overlap only if few instructions lie between them. */
    void fetch(NamespaceState space, Envelope[] calls, int count) {
        if (space.clients.table.size() >= LEAST_ITEMS) {
            long[] keys = new long[count];
            for (int i = 0; i < count; i++) {
                keys[i] = calls[i].call().kind() == CallHeader.UNRECORDED ? 0 : calls[i].clientKey();
            }
            fetchClients(space.clients.table, keys);
        }
        if (space.objects.size() >= LEAST_ITEMS) {
            long[] keys = new long[count];
            for (int i = 0; i < count; i++) {
                keys[i] = calls[i].call().isSystem() ? 0 : calls[i].objectKey();
            }
            fetch(space.objects, keys, StoredObject.DEPTH);
        }
    }

    private @Nullable Item[] fetch(KeyTable<?> table, long[] keys, int depth) {
        long sum = 0;
        for (long key : keys) {
            sum += table.touch(key);
        }
        @Nullable Item[] items = new Item[keys.length];
        for (int i = 0; i < keys.length; i++) {
            items[i] = table.guess(keys[i]);
        }
        sink = sum + Item.touchAll(items, 0, items.length, depth);
        return items;
    }

    void fetchClientsOf(List<Waiter> waiters) {
        @Nullable Item[] clients = new Item[waiters.size()];
        for (int i = 0; i < clients.length; i++) {
            clients[i] = waiters.get(i).client;
        }
        sink = Item.touchAll(clients, 0, clients.length, 1);
    }

    /** Returns the first client that has each key. */
    @Nullable
    Item[] fetchClients(KeyTable<Client> table, long[] keys) {
        return fetch(table, keys, 1);
    }
}
