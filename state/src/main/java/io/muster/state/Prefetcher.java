package io.muster.state;

import io.muster.protocol.CallHeader;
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
    private static final long[] NO_KEYS = {};

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    void fetch(Namespace space, Envelope[] calls, int count) {
        long[] clientKeys = space.clients.table.size() < LEAST_ITEMS ? NO_KEYS : new long[count];
        long[] objectKeys = space.objects.size() < LEAST_ITEMS ? NO_KEYS : new long[count];
        for (int i = 0; i < clientKeys.length; i++) {
            clientKeys[i] = calls[i].call().kind() == CallHeader.UNRECORDED ? 0 : calls[i].clientKey();
        }
        for (int i = 0; i < objectKeys.length; i++) {
            objectKeys[i] = calls[i].call().isSystem() ? 0 : calls[i].objectKey();
        }
        long sum = touch(space.clients.table, clientKeys) + touch(space.objects, objectKeys);
        @Nullable Item[] clients = guess(space.clients.table, clientKeys);
        @Nullable Item[] objects = guess(space.objects, objectKeys);
        for (Item item : clients) {
            sum += item instanceof Client client ? client.touch() : 0;
        }
        for (int i = 0; i < clients.length; i++) {
            sum += clients[i] instanceof Client client
                    ? client.name.length + client.touchRecord(calls[i].sequence())
                    : 0;
        }
        for (int depth = 0; depth <= OBJECT_DEPTH; depth++) {

            for (Item item : objects) {
                sum += item instanceof StoredObject object ? object.touch(depth) : 0;
            }
        }
        sink = sum;
    }

    void fetchClientsOf(List<Waiter> waiters) {
        long sum = 0;
        for (int i = 0; i < waiters.size(); i++) {
            Client client = waiters.get(i).client;
            sum += client == null ? 0 : client.touch();
        }
        for (int i = 0; i < waiters.size(); i++) {
            Waiter waiter = waiters.get(i);
            sum += waiter.client == null ? 0 : waiter.client.touchRecord(waiter.sequence);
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
