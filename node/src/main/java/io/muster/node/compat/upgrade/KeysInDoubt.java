package io.muster.node.compat.upgrade;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator of the keys into which release 0.5.0 may have dropped a merge. */
final class KeysInDoubt {
    private static final Logger LOG = LoggerFactory.getLogger(KeysInDoubt.class);
    private static final int KEYS_IN_NOTICE = 20;

    private KeysInDoubt() {}

    /** Logs all of them, and returns a notice that names the first few, or nothing. */
    static String report(List<String> keys, String address) {
        keys.forEach(key -> LOG.warn("Release 0.5.0 may have dropped a min or max of zeros: {}", key));
        if (keys.isEmpty()) {
            return "";
        }
        int shown = Math.min(keys.size(), KEYS_IN_NOTICE);
        return "release 0.5.0 may have dropped a min or max of zeros, so `set` each of these keys to the value that it should have: "
                + String.join("; ", keys.subList(0, shown))
                + (keys.size() > shown
                        ? "; and %d more, which the log of %s lists".formatted(keys.size() - shown, address)
                        : "");
    }
}
