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

    private static final int OBJECT_DEPTH = 4;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    void fetch(NamespaceState space, Envelope[] calls, int count) {
        if (space.clients.table.size() >= LEAST_ITEMS) {
            fetchClients(space.clients.table, calls, count);
        }
        if (space.objects.size() >= LEAST_ITEMS) {
            fetchObjects(space.objects, calls, count);
        }
    }

    void fetchClientsOf(List<Waiter> waiters) {
        @Nullable Item[] clients = new Item[waiters.size()];

        for (int i = 0; i < clients.length; i++) {
            clients[i] = waiters.get(i).client;
        }
        fetchRecords(clients);
    }

    /** All the arithmetic comes first, since misses overlap only if few instructions lie between them. */
    private void fetchClients(KeyTable<Client> table, Envelope[] calls, int count) {
        long[] keys = new long[count];

        for (int i = 0; i < count; i++) {
            if (calls[i].call().kind() != CallHeader.UNRECORDED) {
                keys[i] = calls[i].clientKey();
            }
        }
        fetchClients(table, keys);
    }

    /** Returns the first client that has each key. */
    @Nullable
    Item[] fetchClients(KeyTable<Client> table, long[] keys) {
        sink = touch(table, keys);
        @Nullable Item[] clients = guess(table, keys);
        fetchRecords(clients);
        return clients;
    }

    private void fetchRecords(@Nullable Item[] clients) {
        long sum = 0;
        for (Item item : clients) {
            sum += item == null ? 0 : item.weight;
        }
        for (Item item : clients) {
            sum += item instanceof Client client ? client.touchRecords() + client.name.length : 0;
        }
        sink = sum;
    }

    private void fetchObjects(KeyTable<StoredObject> table, Envelope[] calls, int count) {
        long[] keys = new long[count];
        for (int i = 0; i < count; i++) {
            keys[i] = calls[i].call().isSystem() ? 0 : calls[i].objectKey();
        }
        long sum = touch(table, keys);
        @Nullable Item[] objects = guess(table, keys);
        for (int depth = 0; depth <= OBJECT_DEPTH; depth++) {
            for (Item item : objects) {
                sum += item instanceof StoredObject object ? object.touch(depth) : 0;
            }
        }
        sink = sum;
    }

    private static long touch(KeyTable<?> table, long[] keys) {
        long sum = 0;
        for (long key : keys) {
            sum += table.touch(key);
        }
        return sum;
    }

    private static @Nullable Item[] guess(KeyTable<?> table, long[] keys) {
        @Nullable Item[] items = new Item[keys.length];
        for (int i = 0; i < keys.length; i++) {
            items[i] = table.guess(keys[i]);
        }
        return items;
    }
}
