package io.muster.client.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a chain has got. The engine treats it as one call that has several numbers, so it is sent, repeated and given
 * up as a whole, always from its first operation that has no result.
 */
final class Chain {
    private final byte[][] operations;
    private final List<@Nullable Object> results;

    Chain(byte[][] operations) {
        this.operations = operations;
        results = new ArrayList<>(operations.length);
    }

    int length() {
        return operations.length;
    }

    int done() {
        return results.size();
    }

    byte[] operation(int index) {
        return operations[index];
    }

    /** The one that is under way, or has failed. */
    byte[] current() {
        return operations[done()];
    }

    int bytes() {
        int bytes = 0;
        for (byte[] operation : operations) {
            bytes += operation.length;
        }
        return bytes;
    }

    boolean hasSameOperations(@Nullable Chain other) {
        return other != null && Arrays.deepEquals(operations, other.operations);
    }

    /** Takes the current operation's result, and says whether more follow. */
    boolean advance(@Nullable Object result) {
        results.add(result);
        return done() < length();
    }

    /** A copy, since a chain that was given up goes on when it is repeated. */
    List<@Nullable Object> results() {
        return Collections.unmodifiableList(new ArrayList<>(results));
    }
}
