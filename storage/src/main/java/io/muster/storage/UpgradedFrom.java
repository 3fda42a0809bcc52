package io.muster.storage;

import java.util.Map;

/** The record that names the format of the last earlier release that ran on a folder. The store keeps it by itself. */
public final class UpgradedFrom {
    public static final int KEY = -120;

    /** For a folder on which none has run. */
    public static final int NONE = 0;

    private UpgradedFrom() {}

    public static int formatIn(Map<Integer, byte[]> records) {
        byte[] record = records.get(KEY);
        return record == null ? NONE : record[0];
    }

    public static void note(int format, Map<Integer, byte[]> records) {
        records.put(KEY, new byte[] {(byte) format});
    }
}
