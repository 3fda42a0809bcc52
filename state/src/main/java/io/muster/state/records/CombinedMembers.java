package io.muster.state.records;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The rules for which calls may run as one. */
public final class CombinedMembers {
    /** The most that are applied in one go. */
    public static final int MAX = 1 << 16;

    private static final long INDEX_MASK = MAX - 1;

    private CombinedMembers() {}

    /** A member needs a record. One that will not wait at all would be withdrawn before the rest have theirs. */
    public static boolean mayInclude(CallView call) {
        return call.kind() != CallHeader.UNRECORDED
                && !call.isSystem()
                && !call.isWithdrawal()
                && !call.onlyLooksForRecord()
                && call.waitLimitMillis() != 0;
    }

    /** Whether none could keep another from running, as a copy of it or by its floor. */
    public static boolean areIndependent(CallList members) {
        LongSet clients = new LongOpenHashSet(members.size(), Hash.FAST_LOAD_FACTOR);
        for (int i = 0; i < members.size(); i++) {
            if (!clients.add(members.clientKeyOf(i))) {
                return areIndependentByClient(members);
            }
        }
        return true;
    }

    private static boolean areIndependentByClient(CallList members) {
        long[] byClient = new long[members.size()];
        Arrays.setAll(byClient, i -> (members.clientKeyOf(i) & ~INDEX_MASK) | i);
        Arrays.sort(byClient);
        for (int from = 0, to; from < byClient.length; from = to) {
            for (to = from + 1; to < byClient.length && ((byClient[to] ^ byClient[from]) & ~INDEX_MASK) == 0; ) {
                to++;
            }
            if (to - from > 1 && !areIndependent(members, Arrays.copyOfRange(byClient, from, to))) {
                return false;
            }
        }
        return true;
    }

    /** In order of number, a copy follows its original, and a floor that passes any call passes the first. */
    private static boolean areIndependent(List<Envelope> members, long[] alike) {
        List<Envelope> calls = new ArrayList<>();
        for (long each : alike) {
            calls.add(members.get((int) (each & INDEX_MASK)));
        }
        calls.sort(Comparator.comparingLong(Envelope::clientKey).thenComparingLong(Envelope::sequence));
        for (int i = 1, first = 0; i < calls.size(); i++) {
            if (calls.get(i).clientKey() != calls.get(first).clientKey()) {
                first = i;
            } else if (calls.get(i).mayExclude(calls.get(i - 1)) || calls.get(i).mayExclude(calls.get(first))) {
                return false;
            }
        }
        return true;
    }
}
