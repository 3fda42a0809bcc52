package io.muster.client.engine;

import io.muster.protocol.Limits;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An encoded call whose number and floor are chosen by its maker, under a name that other clients use too. */
public final class NumberedCall {
    final byte[] operation;
    final long number;
    final long floor;
    final boolean besideNext;

    private NumberedCall(byte[] operation, long number, long floor, boolean besideNext) {
        this.besideNext = besideNext;
        this.operation = operation;
        this.number = number;
        this.floor = floor;
    }

    /** Encodes the arguments now, or throws {@link io.muster.client.DidNotHappenException}. */
    public static NumberedCall of(String type, String name, String method, @Nullable Object... arguments) {
        return new NumberedCall(Operations.encode(type, name, method, arguments), 0, 0, false);
    }

    public String digest() {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(operation), 0, 16);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    public NumberedCall numbered(long newNumber, long newFloor) {
        return new NumberedCall(operation, newNumber, newFloor, besideNext);
    }

    /** The same call, to run side by side with the one after it. Neither may wait. */
    public NumberedCall besideNext() {
        return new NumberedCall(operation, number, floor, true);
    }

    /** Cuts calls, in order, into as few chains as the limits allow. */
    public static List<List<NumberedCall>> chains(List<NumberedCall> calls) {
        List<List<NumberedCall>> chains = new ArrayList<>();
        int from = 0;
        long bytes = 0;
        for (int i = 0; i < calls.size(); i++) {
            long size = (long) calls.get(i).operation.length + Chain.HEADER_BYTES + Limits.MAX_NAME_BYTES;
            if (i > from && (i - from == Limits.MAX_CHAIN_CALLS || bytes + size > Limits.MAX_PAYLOAD_BYTES)) {
                chains.add(calls.subList(from, i));
                from = i;
                bytes = 0;
            }
            bytes += size;
        }
        chains.add(calls.subList(from, calls.size()));
        return chains;
    }
}
