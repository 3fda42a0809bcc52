package io.muster.state.compat;

import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.leases.Lessor;
import io.muster.objects.leases.LiveQueue;
import io.muster.objects.leases.LiveSemaphore;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.state.core.Replies;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A queue or a semaphore as releases up to 0.4.0 had them. It becomes today's kind when their entries have ended. */
public sealed interface Format4Lessor extends LiveObject permits Format4Queue, Format4Semaphore {
    /** With the same items, or the same permits and leases, but no waiters. */
    Lessor upgraded();

    /** What those releases had in place of this type. */
    static ObjectType inPlaceOf(ObjectType type) {
        return type == LiveQueue.TYPE ? Format4Queue.TYPE : type == LiveSemaphore.TYPE ? Format4Semaphore.TYPE : type;
    }

    /** The object that is to take a saved part, in place of the one that today's type made. */
    static LiveObject toRestore(LiveObject created, ByteReader part) {
        return created instanceof Lessor && !Lessor.hasSaved(part)
                ? inPlaceOf(created.type()).create()
                : created;
    }

    /** Parked takes and acquires are withdrawn, since nobody would renew or confirm what they were given. */
    static void upgradeAll(GroupNamespaces namespaces, ObjectChanges host) {
        for (NamespaceState each : List.copyOf(namespaces.all())) {
            Map<StoredObject, Long> keys = new LinkedHashMap<>();
            each.objects.forEach((object, key) -> {
                if (object.live instanceof Format4Lessor) {
                    keys.put(object, key);
                }
            });
            keys.forEach((object, key) -> upgrade(namespaces.change(each.generation), key, object, host));
        }
    }

    static void upgrade(NamespaceState space, long key, StoredObject object, ObjectChanges host) {
        if (object.live instanceof Format4Lessor old) {
            host.change(space, key, object, Replies.NONE, context -> {
                context.wakeAll(Status.WITHDRAWN.result(""));
                object.live = old.upgraded();
            });
        }
    }
}
