package io.muster.server.net;

import io.muster.client.MusterException;

/** A node that runs on an empty folder turns every client away. Its words tell it from one that is down. */
public final class BlankNodes {
    private static final String WORDS = "this node has no data yet: ";

    private BlankNodes() {}

    public static String explain(String wait) {
        return WORDS + wait;
    }

    public static boolean caused(MusterException failure) {
        return String.valueOf(failure.getMessage()).contains(WORDS);
    }
}
