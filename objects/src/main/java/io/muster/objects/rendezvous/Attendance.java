package io.muster.objects.rendezvous;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.Roster;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A barrier's named parties: which have arrived in this round, and the last round in which each arrived. */
final class Attendance {
    /** The last round of a party that arrived under version 1, where a party never left. */
    static final long EVERY_ROUND = Long.MAX_VALUE;

    /** So many parties that have left are remembered, beyond as many as the fleet has. */
    private static final int DEPARTED_KEPT = 65_536;

    /** So many more may gather before any is forgotten, since forgetting rebuilds the roster. */
    private static final int FORGOTTEN_TOGETHER = DEPARTED_KEPT / 8;

    private Roster roster = new Roster();

    // Both by place in the roster.
    private final BitSet arrived = new BitSet();
    private long[] lastRounds = {};

    private int arrivals;
    private long forgottenBefore;
    private int restored;
    private boolean isRestoringRounds;

    int arrivals() {
        return arrivals;
    }

    int known() {
        return roster.size();
    }

    boolean knows(Object party) {
        return roster.placeOf(party) >= 0;
    }

    /** Whether a round that has opened is known to have done so without the party. */
    boolean missed(Object party, long openedRound) {
        int place = roster.placeOf(party);
        return place < 0 ? openedRound >= forgottenBefore : lastRounds[place] < openedRound;
    }

    void arrive(Object party, long round) {
        int place = roster.placeOf(party);
        if (place < 0) {
            place = roster.add(party);
            makeRoom();
        }
        lastRounds[place] = round;
        if (!arrived.get(place)) {
            arrived.set(place);
            arrivals++;
        }
    }

    void endRound(long round, int parties, LogRules rules) {
        if (rules.keepsLatestDeparted()) {
            if (roster.size() > 2 * parties + DEPARTED_KEPT + FORGOTTEN_TOGETHER) {
                forgetEarliest(roster.size() - arrivals - DEPARTED_KEPT, round);
            }
        } else if (roster.size() > 2 * parties + DEPARTED_KEPT) {
            Roster stayed = new Roster();
            arrived().forEach(stayed::add);
            roster = stayed;
            lastRounds = new long[stayed.size()];
            Arrays.fill(lastRounds, round);
            forgottenBefore = round;
        }
        arrived.clear();
        arrivals = 0;
    }

    /** Forgets so many of the departed parties: those that left first. The others keep their order. */
    private void forgetEarliest(int count, long round) {
        BitSet forgotten = new BitSet();
        IntStream.range(0, roster.size())
                .filter(place -> !arrived.get(place))
                .boxed()
                .sorted(Comparator.comparingLong(place -> lastRounds[place]))
                .limit(count)
                .forEach(forgotten::set);
        Roster kept = new Roster();
        for (int place = 0; place < roster.size(); place++) {
            if (forgotten.get(place)) {
                forgottenBefore = Math.max(forgottenBefore, Math.min(lastRounds[place], round) + 1);
            } else {
                lastRounds[kept.add(roster.at(place))] = lastRounds[place];
            }
        }
        roster = kept;
    }

    Stream<Object> arrived() {
        return arrived.stream().mapToObj(roster::at);
    }

    /** Numbered parties are expected from the start, and others if they came to the round before. */
    Stream<Object> missing(long round, int parties) {
        if (roster.size() > 0 && roster.at(0) instanceof Long) {
            return LongStream.range(0, parties).<Object>mapToObj(Long::valueOf).filter(party -> !hasArrived(party));
        }
        return IntStream.range(0, roster.size())
                .filter(place -> !arrived.get(place) && lastRounds[place] >= round - 1)
                .mapToObj(roster::at);
    }

    private boolean hasArrived(Object party) {
        int place = roster.placeOf(party);
        return place >= 0 && arrived.get(place);
    }

    private void makeRoom() {
        if (lastRounds.length < roster.size()) {
            lastRounds = Arrays.copyOf(lastRounds, 2 * roster.size());
        }
    }

    void writeArrivals(ByteWriter out) {
        out.blob(arrived.toByteArray());
    }

    void restoreArrivals(ByteReader in) {
        arrived.or(BitSet.valueOf(in.blob()));
        arrivals = arrived.cardinality();
    }

    RecordRuns save(RecordRuns records, int partyTag, int lastRoundTag, int forgottenTag) {
        roster.save(records, partyTag);
        if (isRestoringRounds) {
            return records.add(lastRoundTag, Arrays.copyOf(lastRounds, restored));
        }
        return records.add(lastRoundTag, Arrays.copyOf(lastRounds, roster.size()))
                .add(forgottenTag, new long[] {forgottenBefore});
    }

    void restoreParty(ByteReader record) {
        roster.restore(record);
        makeRoom();
        lastRounds[roster.size() - 1] = EVERY_ROUND;
    }

    void restoreLastRound(ByteReader record) {
        lastRounds[restored++] = record.varint();
        isRestoringRounds = restored < roster.size();
    }

    void restoreForgotten(ByteReader record) {
        forgottenBefore = record.varint();
        isRestoringRounds = false;
        // The last parties of a barrier that was saved half-restored are yet to get their rounds.
        while (restored > 0 && lastRounds[restored - 1] == EVERY_ROUND) {
            restored--;
        }
    }

    long bytes() {
        return 96 + roster.bytes() + 2L * Long.BYTES * roster.size();
    }
}
