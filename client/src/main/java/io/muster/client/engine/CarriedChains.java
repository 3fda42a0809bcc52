package io.muster.client.engine;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The chains that had made changes when they found no room and a checkpoint was saved. Their callers repeat them whole, in
 * this run or one that resumes, and the checkpoint has freed the records. So it holds their results until then.
 */
final class CarriedChains {
    /** Each is saved as it is: its digest, and then the place and the result of each call that succeeded. */
    private final List<List<?>> chains = new ArrayList<>(0);

    /** The user's part of what a checkpoint holds. */
    static byte[] stateIn(Object saved) {
        return (byte[]) (saved instanceof List<?> parts ? parts.get(0) : saved);
    }

    CarriedChains copy() {
        CarriedChains copy = new CarriedChains();
        copy.chains.addAll(chains);
        return copy;
    }

    /** What a checkpoint must hold. */
    Object savedWith(byte[] state) {
        if (chains.isEmpty()) {
            return state;
        }
        List<Object> parts = new ArrayList<>(chains);
        parts.add(0, state);
        return parts;
    }

    void restore(@Nullable Object saved) {
        chains.clear();
        if (saved instanceof List<?> parts) {
            for (Object part : parts.subList(1, parts.size())) {
                if (part instanceof List<?> chain && chain.get(0) instanceof byte[]) {
                    chains.add(chain);
                }
            }
        }
    }

    void add(Chain chain) {
        byte[] digest = digestOf(chain);
        List<@Nullable Object> saved = new ArrayList<>(List.<Object>of(digest));
        @Nullable Result[] results = chain.progress.results();
        for (int place = 0; place < results.length; place++) {
            if (chain.isDone(place)) {
                saved.add((long) place);
                saved.add(Objects.requireNonNull(results[place]).value());
            }
        }
        chains.add(saved);
    }

    /** Gives a new chain the results that it had, if it is a repeat. Equal chains are taken in order. */
    void resume(Chain chain) {
        List<?> saved = chains.isEmpty() ? null : take(digestOf(chain));
        if (saved != null) {
            for (int i = 1; i < saved.size(); i += 2) {
                chain.progress.succeed(((Long) saved.get(i)).intValue(), saved.get(i + 1));
            }
            chain.progress.restart();
        }
    }

    private @Nullable List<?> take(byte[] digest) {
        for (int i = 0; i < chains.size(); i++) {
            if (Arrays.equals(digest, (byte[]) chains.get(i).get(0))) {
                return chains.remove(i);
            }
        }
        return null;
    }

    private static byte[] digestOf(Chain chain) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            for (int i = 0; i < chain.length(); i++) {
                digest.update(chain.operation(i).bytes());
            }
            return digest.digest();
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java platform has SHA-256", e);
        }
    }
}
