package io.muster.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.muster.protocol.CallView;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Numbers the named clients that make calls in cohorts, and holds in one dense row for each what such a call needs of its
 * client. The numbers are this replica's own, and are never reused.
 */
final class Members {
    static final int NONE = -1;

    /** The index is rebuilt in one go. Further clients keep their own records. */
    private static final int MOST = 1 << 17;

    private static final long MEMBER_MASK = 2L * MOST - 1;

    /** With the bits of the key that the index holds, a name is known by over 100 bits. */
    private static final Hasher64 SECOND_HASH = Hashing.komihash5_0();

    // A row's cells.
    private static final int NAME_HASH = 0;
    private static final int FLOOR = 1;
    private static final int LAST_CHANGE = 2;

    /** A Bloom filter of the numbers in the client's own table. */
    private static final int OWN_NUMBERS = 3;

    private static final int ROW = 4;

    /** An array, since a list would load each client to check its class. */
    private PositionalClient[] clients = {};

    private int size;
    private long[] rows = {};

    /** Open addressing: the upper bits of a client's key, and its number plus one. */
    private long[] index = {0};

    int size() {
        return size;
    }

    long bytes() {
        return (long) Long.BYTES * (rows.length + index.length - 1 + clients.length / 2);
    }

    PositionalClient client(int member) {
        return clients[member];
    }

    /** The call's member, or {@link #NONE}. */
    int find(Envelope envelope) {
        int member = guess(envelope.clientKey());
        CallView call = envelope.call();
        return member != NONE
                        && rows[member * ROW + NAME_HASH]
                                == SECOND_HASH.hashBytesToLong(
                                        call.bytes(),
                                        call.client().offset(),
                                        call.client().length())
                ? member
                : NONE;
    }

    /** The first member that may have this key, or {@link #NONE}. */
    int guess(long key) {
        for (int at = placeOf(key); index[at] != 0; at = placeOf(at + 1)) {
            if (((index[at] ^ key) & ~MEMBER_MASK) == 0) {
                return (int) (index[at] & MEMBER_MASK) - 1;
            }
        }
        return NONE;
    }

    /** Returns its number, or {@link #NONE} if there are too many. */
    int add(PositionalClient client) {
        int member = size();
        if (member == MOST) {
            return NONE;
        }
        if (member * ROW == rows.length) {
            rows = Arrays.copyOf(rows, Math.max(4 * ROW, 2 * rows.length));
            clients = Arrays.copyOf(clients, rows.length / ROW);
            index = new long[2 * clients.length];
            for (int earlier = 0; earlier < member; earlier++) {
                place(client(earlier).key, earlier);
            }
        }
        clients[size++] = client;
        place(client.key, member);
        rows[member * ROW + NAME_HASH] = SECOND_HASH.hashBytesToLong(client.name);
        rows[member * ROW + FLOOR] = client.floor();
        rows[member * ROW + OWN_NUMBERS] = client.count == 0 ? 0 : -1;
        return member;
    }

    long floor(int member) {
        return rows[member * ROW + FLOOR];
    }

    void setFloor(int member, long floor) {
        rows[member * ROW + FLOOR] = floor;
    }

    long lastChange(int member) {
        return rows[member * ROW + LAST_CHANGE];
    }

    void noteChange(int member, long sequence) {
        rows[member * ROW + LAST_CHANGE] = Math.max(lastChange(member), sequence);
    }

    boolean mayOwn(int member, long number) {
        return (~rows[member * ROW + OWN_NUMBERS] & bitsOf(number)) == 0;
    }

    void noteOwn(int member, long number) {
        rows[member * ROW + OWN_NUMBERS] |= bitsOf(number);
    }

    void noteOwnsNothing(int member) {
        rows[member * ROW + OWN_NUMBERS] = 0;
    }

    long touchIndex(long key) {
        return index[placeOf(key)];
    }

    private void place(long key, int member) {
        int at = placeOf(key);
        while (index[at] != 0) {
            at = placeOf(at + 1);
        }
        index[at] = (key & ~MEMBER_MASK) | (member + 1);
    }

    private int placeOf(long key) {
        return (int) key & (index.length - 1);
    }

    private static long bitsOf(long number) {
        long hash = HashCommon.mix(number);
        return 1L << (hash >>> 58) | 1L << (hash >>> 52);
    }
}
