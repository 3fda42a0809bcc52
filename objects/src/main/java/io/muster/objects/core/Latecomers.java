package io.muster.objects.core;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who came last to one round. It is for monitoring, so it is in no snapshot, and nothing may be decided by it. */
public final class Latecomers {
    private static final int KEPT = 4;

    private final @Nullable Object[] names = new Object[KEPT];
    private final long[] times = new long[KEPT];
    private int noted;
    private long firstCameAt = -1;
    private long halfHadComeAt;

    /** A party, a holder or somebody unnamed has come, as number {@code place} from 1 of those that are expected. */
    public void note(@Nullable Object name, long place, long expected, long now) {
        if (noted == 0 && place == 1 && expected > 1) {
            firstCameAt = now;
        }
        if (noted == 0 || 2 * place <= expected + 1) {
            halfHadComeAt = now;
        }
        if (noted == 0 || expected - place < KEPT) {
            names[noted % KEPT] = name;
            times[noted++ % KEPT] = now;
        }
    }

    /** By how much the last came after half had. */
    public long lateMillis() {
        return noted == 0 ? 0 : times[(noted - 1) % KEPT] - halfHadComeAt;
    }

    /** Or -1, if the first was not noted. */
    public long millisSinceFirst(long now) {
        return firstCameAt < 0 ? -1 : now - firstCameAt;
    }

    public long millisSinceLast(long now) {
        return noted == 0 ? 0 : now - times[(noted - 1) % KEPT];
    }

    /** The last first, and then those that were at least half as late. The last goes by its caller's name if it has no other. */
    public List<Object> last(String lastCaller) {
        List<Object> last = new ArrayList<>();
        for (int i = noted - 1; i >= Math.max(0, noted - KEPT); i--) {
            Object name = names[i % KEPT] == null && i == noted - 1 ? lastCaller : names[i % KEPT];
            long late = times[i % KEPT] - halfHadComeAt;
            if (name != null && !name.equals("") && (i == noted - 1 || (late > 0 && 2 * late >= lateMillis()))) {
                last.add(name);
            }
        }
        return last.stream().distinct().toList();
    }
}
