package io.muster.client.engine.transport;

import static io.muster.client.engine.calls.Time.SECONDS;

import io.muster.client.engine.calls.GeneratedId;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to leave an id whose floor is held by an unanswered call, which makes groups keep every later result.
 * Leaving has a price: those results then stay until the id is forgotten, even if the call is answered a moment later.
 */
final class Renewal {
    private static final long FEW_RESULTS = 128;
    private static final long MANY_RESULTS = 1 << 18;

    /** Up to as much again is drawn at random, since a whole fleet may have begun to wait together. */
    private static final long PATIENCE = 5 * SECONDS;

    /** As long as groups take to forget an id. */
    private static final long SPACING = 120 * SECONDS;

    private final RandomGenerator random;
    private @Nullable GeneratedId watched;
    private long watchedBelow;
    private long patientUntil;
    private @Nullable GeneratedId left;
    private long spacedUntil = Long.MIN_VALUE;

    Renewal(RandomGenerator random) {
        this.random = random;
    }

    /** Asked whenever the id has numbered a call. */
    boolean isDue(GeneratedId id, long now) {
        long heldUp = id.resultsHeldUp();
        if (heldUp <= FEW_RESULTS) {
            return false;
        }
        if (id != watched || id.floor() >= watchedBelow) {
            watched = id;
            watchedBelow = id.next();
            patientUntil = now + PATIENCE + random.nextLong(PATIENCE);
        }
        boolean old = now >= patientUntil;
        boolean many = heldUp > MANY_RESULTS;
        boolean leftAnotherLately = id != left && now < spacedUntil;
        boolean due = leftAnotherLately ? old && many : old || many;
        if (due) {
            left = id;
            spacedUntil = now + SPACING;
        }
        return due;
    }
}
