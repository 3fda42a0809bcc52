package io.muster.node.combine;

import io.muster.node.env.NodeClock;
import io.muster.node.env.NodeSettings;
import io.muster.node.pile.Gatherings;
import io.muster.node.pile.PileMemory;
import io.muster.node.pile.Pulls;
import io.muster.node.status.PathCounters;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.PileNotice;
import io.muster.node.wire.PileVerdict;
import io.muster.node.wire.Pledge;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stands before a node's groups, and takes what homes tell them of their piles. Owned by the node thread. */
public final class PileReceiver {
    /** The rest of the node. */
    public interface Surroundings {
        /** Null, once the home has been told so, if this node is not the group's primary. */
        @Nullable
        LedGroup ledGroup(int group, int home);

        void passOn(int home, CallSection calls);

        void sendVerdicts(int home, byte[] verdicts);

        /** The bulk that all its groups may have on the way to the log. */
        long logWindowBytes();
    }

    private final Surroundings node;
    private final Gatherings gatherings;
    private final NodeSettings settings;
    private final NodeClock clock;
    private final PathCounters counters;

    /** Only the groups that have piles or pledges, in the order of their turns at the log. */
    private final Int2ObjectLinkedOpenHashMap<GroupOffers> groups = new Int2ObjectLinkedOpenHashMap<>();

    private final Int2ObjectMap<ByteWriter> verdicts = new Int2ObjectLinkedOpenHashMap<>();

    private final IntList pulledGroups = new IntArrayList();

    public PileReceiver(
            Surroundings node,
            Gatherings gatherings,
            PileMemory memory,
            NodeSettings settings,
            NodeClock clock,
            PathCounters counters) {
        this.node = node;
        this.gatherings = gatherings;
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        gatherings.addWith(Pulls.Service.TOTALS, () -> new CombinedCalls(memory));
    }

    public void onCalls(int home, CallSection calls) {
        GroupOffers offers = groups.isEmpty() ? null : groups.get(calls.group());
        if (calls.kind() == Envelopes.Kind.COMBINED) {
            onNotices(home, calls, offers);
        } else if (offers == null || offers.rounds.isEmpty()) {
            node.passOn(home, calls);
        } else {
            offers.rounds.sift(calls, clock.now(), some -> node.passOn(home, some));
        }
    }

    /** A group's reply to the sender of a combined call. */
    public void onReply(int origin, long tag, byte[] result) {
        OfferedPile.Id id = new OfferedPile.Id(Envelopes.nodeOf(origin), tag);
        for (GroupOffers offers : groups.values()) {
            if (offers.keepsAfterAnswer(id, PileVerdict.awaitsRoom(result))) {
                return;
            }
        }
        tell(id, PileVerdict.of(Status.of(result[0])));
    }

    /** A total that waits for the log is closed, while a pile at its home takes more members. So only what the log takes is pulled. */
    public void turn() {
        if (groups.isEmpty()) {
            return;
        }
        groups.values().removeIf(GroupOffers::tryEnd);
        long now = clock.now();
        long roomBytes = node.logWindowBytes();
        for (GroupOffers offers : groups.values()) {
            roomBytes -= offers.unfinishedBytes(now);
        }
        for (Int2ObjectMap.Entry<GroupOffers> group : groups.int2ObjectEntrySet()) {
            long pulledBytes = group.getValue().turn(now, roomBytes);
            if (pulledBytes > 0) {
                roomBytes -= pulledBytes;
                pulledGroups.add(group.getIntKey());
            }
        }
        pulledGroups.forEach(groups::getAndMoveToLast);
        pulledGroups.clear();
    }

    public void flush() {
        if (!verdicts.isEmpty()) {
            verdicts.forEach((home, out) -> node.sendVerdicts(home, out.toArray()));
            verdicts.clear();
        }
    }

    private void onNotices(int home, CallSection notices, @Nullable GroupOffers before) {
        LedGroup group = node.ledGroup(notices.group(), home);
        if (group == null) {
            return;
        }
        long now = clock.now();
        GroupOffers offers = before;
        if (offers == null || !offers.group.isStillLed()) {
            offers = new GroupOffers(group, gatherings, settings, counters, this::tell);
            groups.put(notices.group(), offers);
            if (before != null) {
                before.tryEnd();
            }
        }
        ByteReader in = new ByteReader(notices.bytes(), notices.offset(), notices.length());
        List<Pledge> pledges = in.list(Pledge::read);
        while (in.hasMore()) {
            offers.take(home, PileNotice.read(in), now, probe -> passOn(home, notices.group(), probe.toArray()));
        }
        for (Pledge pledge : pledges) {
            offers.homesOf(pledge.fleet()).onPledge(home, pledge, now);
        }
    }

    private void passOn(int home, int group, byte[] probe) {
        node.passOn(home, new CallSection(group, Envelopes.Kind.RETRIES, probe, 0, probe.length));
    }

    private void tell(OfferedPile.Id id, PileVerdict verdict) {
        verdict.write(verdicts.computeIfAbsent(id.home(), _ -> new ByteWriter()).i64(id.pile()));
    }
}
