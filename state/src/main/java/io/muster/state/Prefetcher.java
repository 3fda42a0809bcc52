package io.muster.state;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import org.jspecify.annotations.Nullable;

/**
 * Pulls into the cache what a run of calls is about to use. A call follows about ten pointers, each a miss that waits
 * for the one before. Following the same pointer of every call before the next lets the misses overlap. It only reads.
 */
final class Prefetcher {
    private static final int OBJECT_DEPTH = 4;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    /** Its arrays are new each time, since storing pointers in old ones is what costs under a generational collector. */
    void fetch(Namespace space, CallView[] calls, int count) {
        long[] clientKeys = new long[count];
        long[] objectKeys = new long[count];
        for (int i = 0; i < count; i++) {
            CallView call = calls[i];
            CallView.Span name = call.name();
            objectKeys[i] = Slots.keyOfName(call.bytes(), name.offset(), name.length());
            if (call.kind() != CallHeader.UNRECORDED) {
                clientKeys[i] = Client.key(
                        call.kind(),
                        call.bytes(),
                        call.client().offset(),
                        call.client().length());
            }
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += space.clients.table.touch(clientKeys[i]) + space.objects.touch(objectKeys[i]);
        }
        @Nullable Item[] clients = new Item[count];
        @Nullable Item[] objects = new Item[count];
        for (int i = 0; i < count; i++) {
            clients[i] = space.clients.table.guess(clientKeys[i]);
            objects[i] = space.objects.guess(objectKeys[i]);
        }
        for (int depth = 0; depth <= OBJECT_DEPTH; depth++) {
            for (int i = 0; i < count; i++) {
                sum += clients[i] instanceof Client client ? client.touch(depth) : 0;
                sum += objects[i] instanceof StoredObject object ? object.touch(depth) : 0;
            }
        }
        sink = sum;
    }
}
