package io.muster.cli.data;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a call takes from other clients, which the command must print or give back. */
enum Handout {
    NOTHING,
    ITEM,
    ITEMS,
    LEASE;

    static Handout of(String type, String method) {
        return switch (type + " " + method) {
            case "queue take", "queue poll" -> ITEM;
            case "queue take-many", "queue poll-many" -> ITEMS;
            case "queue receive", "queue receive-many", "semaphore acquire" -> LEASE;
            default -> NOTHING;
        };
    }

    /** Returns false if the result holds nothing, or it cannot be given back. */
    boolean giveBack(Muster client, String type, String name, @Nullable Object result) {
        if (this == NOTHING || result == null || (this == ITEMS && ((List<?>) result).isEmpty())) {
            return false;
        }
        try {
            if (this == ITEM) {
                client.call(type, name, "put", result);
            } else if (this == ITEMS) {
                client.call(type, name, "put-all", ((List<?>) result).toArray());
            } else {
                client.call(type, name, "release", result instanceof List<?> withItem ? withItem.getFirst() : result);
            }
            return true;
        } catch (MusterException | IllegalStateException _) {
            return false;
        }
    }
}
