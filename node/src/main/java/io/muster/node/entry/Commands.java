package io.muster.node.entry;

import static io.muster.protocol.Invariants.invariant;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.protocol.Versions;
import io.muster.replication.Entry;
import io.muster.state.core.Room;
import io.muster.storage.compat.UpgradedFrom;

/**
 * The entries that a primary proposes. Each starts with its kind. An entry's mark is a byte with the version whose rules it
 * follows. In its place, version 1 wrote 1 if a replica was full, and otherwise 0.
 */
public final class Commands {
    /** Varint elapsed group time, varint cluster time, a mark and the room, then envelopes. */
    public static final int CALLS = Entry.FIRST_COMMAND;

    /** Varint slot: the first of the new group. Since version 4, a mark follows. */
    public static final int SPLIT = Entry.SPLIT;

    /** Every replica takes its digest here. Since version 4, the fields of an {@link Audit} follow. */
    public static final int AUDIT = CALLS + 2;

    /** As {@link #OUTCOMES}, with no mark. Only replayed. */
    public static final int LEGACY_OUTCOMES = CALLS + 3;

    /** Varint slots, falling: a group that version 0.1.0 forced gave up the range from each. Only replayed. */
    public static final int LEGACY_CEDE = CALLS + 4;

    /** Some bytes of a run of envelopes that is too long for one entry. */
    public static final int PIECE = CALLS + 5;

    /** As {@link #CALLS}, with the bytes that end such a run in place of envelopes. */
    public static final int LAST_PIECE = CALLS + 6;

    /** A mark, then how calls of deployed types ended, as the primary ran them. */
    public static final int OUTCOMES = CALLS + 7;

    /** Splits and outcomes had no mark up to this version, and all of those versions applied them alike. */
    public static final LogRules UNMARKED = LogRules.VERSION_3;

    private Commands() {}

    public static Payload calls(long elapsedMillis, long clusterTime, Room room, Payload run) {
        return withHead(CALLS, elapsedMillis, clusterTime, room, run);
    }

    public static Payload piece(Payload partOfRun) {
        return Payload.join(Payload.of(new byte[] {PIECE}), partOfRun);
    }

    public static Payload lastPiece(long elapsedMillis, long clusterTime, Room room, Payload endOfRun) {
        return withHead(LAST_PIECE, elapsedMillis, clusterTime, room, endOfRun);
    }

    private static Payload withHead(int kind, long elapsedMillis, long clusterTime, Room room, Payload rest) {
        ByteWriter head = new ByteWriter()
                .u8(kind)
                .varint(elapsedMillis)
                .varint(clusterTime)
                .u8(room.rules().version());
        room.write(head);
        return Payload.join(head.takePayload(), rest);
    }

    /** A {@link #CALLS} entry, read as far as its run of envelopes. All before that is in its first chunk. */
    public record Calls(long elapsedMillis, long clusterTime, boolean full, Room room, Payload run) {
        public ByteReader envelopes() {
            return run.reader();
        }

        public static Calls read(Entry entry) {
            ByteReader in = entry.bytes().chunk(0);
            int start = in.skip(1);
            long elapsedMillis = in.varint();
            long clusterTime = in.varint();
            int mark = in.u8();
            LogRules rules = rulesOf(mark);
            boolean isFirstVersion = rules == LogRules.VERSION_1;
            Room room = isFirstVersion ? Room.OF_VERSION_1 : Room.read(in).under(rules);
            Payload run = entry.bytes().slice(in.position() - start, entry.length());
            return new Calls(elapsedMillis, clusterTime, isFirstVersion ? mark != 0 : room.isFull(), room, run);
        }
    }

    public static boolean hasCallsUnder(LogRules rules, Entry entry) {
        return (entry.kind() == CALLS || entry.kind() == LAST_PIECE)
                && Calls.read(entry).room().rules() == rules;
    }

    public static byte[] split(int slot, LogRules rules) {
        return new ByteWriter().u8(SPLIT).varint(slot).u8(rules.version()).toArray();
    }

    public static byte[] outcomes(byte[] outcomes, LogRules rules) {
        return new ByteWriter(2 + outcomes.length)
                .u8(OUTCOMES)
                .u8(rules.version())
                .raw(outcomes)
                .toArray();
    }

    /** A {@link #SPLIT} entry. */
    public record Split(int slot, LogRules rules) {
        public static Split read(Entry entry) {
            ByteReader in = entry.body();
            return new Split(in.natural(), in.hasMore() ? rulesOf(in.u8()) : UNMARKED);
        }
    }

    /** An entry of either kind of outcomes, read as far as those. */
    public record Outcomes(LogRules rules, ByteReader outcomes) {
        public static Outcomes read(Entry entry) {
            ByteReader in = entry.body();
            return new Outcomes(entry.kind() == OUTCOMES ? rulesOf(in.u8()) : UNMARKED, in);
        }
    }

    private static LogRules rulesOf(int mark) {
        invariant(mark <= Versions.CURRENT, "the entry's format is known", mark, Versions.CURRENT);
        return LogRules.of(Math.max(mark, 1), UpgradedFrom.NONE);
    }

    /**
     * An {@link #AUDIT} entry.
     *
     * @param primary the node that logged it, or -1 if it does not say
     * @param ofFaults whether the replicas compare only their counts of faults, which takes no time
     */
    public record Audit(int primary, boolean ofFaults) {
        public static Audit read(Entry entry) {
            ByteReader in = entry.body();
            return in.hasMore() ? new Audit(in.natural(), in.bool()) : new Audit(-1, false);
        }

        public byte[] encode() {
            return new ByteWriter().u8(AUDIT).varint(primary).bool(ofFaults).toArray();
        }
    }
}
