package io.muster.node.compat.upgrade;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what may yet be thrown away apart from what may not. Every packet says where its sender stands. A trial hears only
 * other trials, and one of each node. It commits before it reads on in a committed node's packet, so nothing that a client is
 * told rests on a folder that the earlier release could still open.
 */
final class TrialGate {
    private static final int MET_KEY = -121;

    /** The sender's folder is this release's. */
    private static final int SETTLED = 0;

    /** The same, followed by the verdict, which the receiver may lack. */
    private static final int COMMITTED = 1;

    /** Followed by the sender's trial, and the one that it has met of the receiver. */
    private static final int ON_TRIAL = 2;

    /** Followed by the sender's trial and the reason. */
    private static final int REFUSED = 3;

    private final Standing standing;
    private final Store store;

    /** The trials whose packets may have left a trace in this one. */
    private final TrialIds met;

    /** By the last packet of each. */
    private final IntSet settledPeers = new IntOpenHashSet();

    private final IntSet peersOnTrial = new IntOpenHashSet();
    private final Map<Integer, String> refusals = new TreeMap<>();
    private final boolean beganOnTrial;

    TrialGate(Standing standing, Store store, Store.Contents contents) {
        this.standing = standing;
        this.store = store;
        beganOnTrial = standing.trial.isOn();
        ByteReader saved = new ByteReader(contents.records().getOrDefault(MET_KEY, new byte[0]));
        met = saved.hasMore() && saved.i64() == standing.trial.id() ? TrialIds.read(saved) : new TrialIds();
    }

    void writeHeader(int peer, ByteWriter packet) {
        UpgradeVerdict verdict = standing.verdict();
        String refusal = standing.refusal();
        if (refusal != null) {
            packet.u8(REFUSED).i64(standing.trial.id()).text(refusal);
        } else if (standing.trial.isOn()) {
            packet.u8(ON_TRIAL).i64(standing.trial.id()).i64(met.of(peer));
        } else if (verdict != null && (beganOnTrial ? !settledPeers.contains(peer) : peersOnTrial.contains(peer))) {
            packet.u8(COMMITTED).blob(verdict.encode());
        } else {
            packet.u8(SETTLED);
        }
    }

    /** Reads the header, and returns whether the rest of the packet may be read. */
    boolean admits(int peer, String address, ByteReader packet) {
        int kind = packet.upTo(REFUSED);
        if (kind == COMMITTED) {
            standing.obey(UpgradeVerdict.decode(packet.blob()), address);
        }
        boolean isSettled = kind == SETTLED || kind == COMMITTED;
        (isSettled ? settledPeers : peersOnTrial).add(peer);
        (isSettled ? peersOnTrial : settledPeers).remove(peer);
        if (isSettled) {
            return !standing.trial.isOn();
        }
        long theirs = packet.i64();
        if (kind == REFUSED) {
            onRefusal(peer, theirs, packet.text());
            return false;
        }
        refusals.remove(peer);
        return admitsTrial(peer, address, theirs, packet.i64());
    }

    /** It binds only a trial that has met the refuser, so that nodes can begin again one by one. */
    private void onRefusal(int peer, long theirs, String reason) {
        refusals.put(peer, reason);
        if (met.of(peer) == theirs) {
            standing.refuse(reason);
        }
    }

    private boolean admitsTrial(int peer, String address, long theirs, long takenForOurs) {
        long ours = standing.trial.id();
        if (!standing.trial.isOn()) {
            UpgradeVerdict verdict = standing.verdict();
            return verdict != null && verdict.trials().of(peer) == theirs;
        }
        if (met.of(peer) != TrialIds.NONE && met.of(peer) != theirs) {
            standing.refuse(address + " has begun it afresh, and other nodes still hold the last attempt."
                    + " Stop all nodes, and start them again");
        }
        if (!standing.isUndecided() || (takenForOurs != TrialIds.NONE && takenForOurs != ours)) {
            return false;
        }
        if (met.of(peer) == TrialIds.NONE) {
            met.put(peer, theirs); // The store keeps the order of writes, so this is durable before any trace.
            store.saveRecord(MET_KEY, met.write(new ByteWriter().i64(ours)).toArray());
        }
        return true;
    }

    boolean isSettled(int peer) {
        return settledPeers.contains(peer);
    }

    @Nullable
    String refusalOf(int peer) {
        return refusals.get(peer);
    }
}
