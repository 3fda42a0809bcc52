package io.muster.objects.core;

import java.util.Locale;

/** Why a task needed another attempt than its first holder's. */
public enum HoldUp {
    DEAD("died or went silent"),
    SLOW("was slow, but alive"),
    /** It becomes one of the two above with the first news of its worker. */
    LATE("was late, and was not heard from again"),
    FAILED("failed at its task");

    /** What follows the holder's name in a sentence. */
    public final String description;

    HoldUp(String description) {
        this.description = description;
    }

    /** As a run's history keeps it. */
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static HoldUp ofWord(String word) {
        return valueOf(word.toUpperCase(Locale.ROOT));
    }
}
