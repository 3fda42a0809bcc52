package io.muster.client.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Counts the sockets of all this process's clients, so that those which are only a help leave it descriptors. Thread-safe. */
final class OpenSockets {
    static final AtomicInteger COUNT = new AtomicInteger();

    /** What a serverless worker has. */
    private static final long SMALL_LIMIT = 1024;

    private OpenSockets() {}

    /** Read only when a client first wants one more. */
    private static final class Limit {
        static final long MOST = mostOf(descriptorLimit());
    }

    static boolean areFew() {
        return COUNT.get() < Limit.MOST;
    }

    private static long mostOf(long descriptors) {
        return Math.max(descriptors / 8, descriptors * 3 / 4 - SMALL_LIMIT);
    }

    private static long descriptorLimit() {
        try {
            Matcher limit = Pattern.compile("Max open files +(\\d{1,12})")
                    .matcher(Files.readString(Path.of("/proc/self/limits")));
            return limit.find() ? Long.parseLong(limit.group(1)) : SMALL_LIMIT;
        } catch (IOException notLinux) {
            return SMALL_LIMIT;
        }
    }
}
