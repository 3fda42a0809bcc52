package io.muster.client.engine;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Calls by request id, oldest first. Most clients have one or two, and reaching those through a map would miss the cache. */
final class CallTable {
    private static final int MOST_WITHOUT_INDEX = 4;

    private @Nullable Call oldest;
    private @Nullable Call newest;
    private @Nullable Map<Long, Call> index;
    private int size;

    int size() {
        return size;
    }

    /** The others follow it through {@link Call#newer}. */
    @Nullable
    Call oldest() {
        return oldest;
    }

    @Nullable
    Call get(long requestId) {
        if (index != null) {
            return index.get(requestId);
        }
        Call call = oldest;
        while (call != null && call.requestId != requestId) {
            call = call.newer;
        }
        return call;
    }

    void add(Call call) {
        call.older = newest;
        if (newest == null) {
            oldest = call;
        } else {
            newest.newer = call;
        }
        newest = call;
        size++;
        if (index != null) {
            index.put(call.requestId, call);
        } else if (size > MOST_WITHOUT_INDEX) {
            index = new HashMap<>();
            for (Call each = oldest; each != null; each = each.newer) {
                index.put(each.requestId, each);
            }
        }
    }

    /** Does nothing if the call is not here. */
    void remove(Call call) {
        Call older = call.older;
        Call newer = call.newer;
        if (older != null) {
            older.newer = newer;
        } else if (oldest == call) {
            oldest = newer;
        } else {
            return;
        }
        if (newer != null) {
            newer.older = older;
        } else {
            newest = older;
        }
        call.older = call.newer = null;
        size--;
        if (index != null) {
            index.remove(call.requestId);
        }
    }
}
