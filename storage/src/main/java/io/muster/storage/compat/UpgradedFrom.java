package io.muster.storage.compat;

import java.util.Map;

/**
 * The record that names the format of the last release before 0.4.0 that ran on a folder. Later releases replay old entries
 * just as that one did, so they leave it alone. The store keeps it by itself.
 */
public final class UpgradedFrom {
    public static final int KEY = -120;

    /** For a folder on which none has run. */
    public static final int NONE = 0;

    private static final int FIRST_EXACT_FORMAT = 4;

    private UpgradedFrom() {}

    public static int formatIn(Map<Integer, byte[]> records) {
        byte[] record = records.get(KEY);
        return record == null ? NONE : record[0];
    }

    public static void note(int format, Map<Integer, byte[]> records) {
        if (format < FIRST_EXACT_FORMAT) {
            records.put(KEY, new byte[] {(byte) format});
        }
    }
}
