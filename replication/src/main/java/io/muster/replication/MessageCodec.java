package io.muster.replication;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Payload;
import io.muster.replication.RaftMessage.Ack;
import io.muster.replication.RaftMessage.Admission;
import io.muster.replication.RaftMessage.Append;
import io.muster.replication.RaftMessage.Briefing;
import io.muster.replication.RaftMessage.Copy;
import io.muster.replication.RaftMessage.Fetch;
import io.muster.replication.RaftMessage.RecoveryRequest;
import io.muster.replication.RaftMessage.RecoveryResponse;
import io.muster.replication.RaftMessage.TakeOver;
import io.muster.replication.RaftMessage.Vote;
import io.muster.replication.RaftMessage.VoteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A message as bytes: its term, its kind, then its fields in order. */
public final class MessageCodec {
    private static final int APPEND = 0;
    private static final int ACK = 1;
    private static final int VOTE_REQUEST = 2;
    private static final int VOTE = 3;
    private static final int TAKE_OVER = 4;
    private static final int RECOVERY_REQUEST = 5;
    private static final int RECOVERY_RESPONSE = 6;
    private static final int FETCH = 7;
    private static final int COPY = 8;
    private static final int ADMISSION = 9;
    private static final int BRIEFING = 10;

    private static final List<Fitness> FITNESS_BY_CODE = List.of(Fitness.values());
    private static final List<Trust> STANDINGS = List.of(Trust.values());

    private MessageCodec() {}

    public static void write(ByteWriter out, RaftMessage message) {
        write(out, message, entry -> entry.writeTo(out.varint(entry.length())));
    }

    /** Leaves each entry's length and bytes to the caller, who may spare them a copy. */
    public static void write(ByteWriter out, RaftMessage message, Consumer<Payload> writeBlob) {
        out.varint(message.term());
        switch (message) {
            case Append m -> {
                m.previous().write(out.u8(APPEND));
                writeEntries(out, m.entries(), writeBlob);
                out.varint(m.commit()).varint(m.trimIndex()).varint(m.round()).varint(m.epoch());
                out.varint(m.membershipVersion()).bool(m.isUrgent());
            }
            case Ack m -> {
                out.u8(ACK)
                        .i64(m.life())
                        .bool(m.accepted())
                        .varint(m.index())
                        .varint(m.round())
                        .varint(m.epoch());
                out.bool(m.trusted()).u8(FITNESS_BY_CODE.indexOf(m.fitness())).bool(m.isUrgent());
            }
            case VoteRequest m -> m.last().write(out.u8(VOTE_REQUEST).bool(m.pre()));
            case Vote m -> out.u8(VOTE).bool(m.pre()).varint(m.askedTerm()).bool(m.granted());
            case TakeOver _ -> out.u8(TAKE_OVER);
            case Admission m -> out.u8(ADMISSION).i64(m.life());
            case Briefing m -> out.u8(BRIEFING).i64(m.life()).varint(m.answers());
            case RecoveryRequest m ->
                out.u8(RECOVERY_REQUEST)
                        .i64(m.life())
                        .varint(m.membershipVersion())
                        .bool(m.asVoter());
            case RecoveryResponse m -> {
                m.last().write(out.u8(RECOVERY_RESPONSE).i64(m.life()));
                m.committed().write(out.u8(STANDINGS.indexOf(m.standing())));
                m.latest().write(out);
            }
            case Fetch m -> out.u8(FETCH).i64(m.life()).varint(m.afterIndex());
            case Copy m -> {
                m.previous().write(out.u8(COPY).i64(m.life()));
                writeEntries(out, m.entries(), writeBlob);
                m.last().write(out.varint(m.commit()));
            }
        }
    }

    /** The bytes must not change afterwards, since entries may point into them. */
    public static RaftMessage read(ByteReader in) {
        long term = in.varint();
        int kind = in.u8();
        return switch (kind) {
            case APPEND ->
                new Append(
                        term,
                        LogPosition.read(in),
                        readEntries(in),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.bool());
            case ACK ->
                new Ack(
                        term,
                        in.i64(),
                        in.bool(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.bool(),
                        FITNESS_BY_CODE.get(in.upTo(FITNESS_BY_CODE.size() - 1)),
                        in.bool());
            case VOTE_REQUEST -> new VoteRequest(term, in.bool(), LogPosition.read(in));
            case VOTE -> new Vote(term, in.bool(), in.varint(), in.bool());
            case TAKE_OVER -> new TakeOver(term);
            case ADMISSION -> new Admission(term, in.i64());
            case BRIEFING -> new Briefing(term, in.i64(), in.varint());
            case RECOVERY_REQUEST -> new RecoveryRequest(term, in.i64(), in.varint(), in.bool());
            case RECOVERY_RESPONSE ->
                new RecoveryResponse(
                        term,
                        in.i64(),
                        LogPosition.read(in),
                        STANDINGS.get(in.upTo(STANDINGS.size() - 1)),
                        Membership.read(in),
                        Membership.read(in));
            case FETCH -> new Fetch(term, in.i64(), in.varint());
            case COPY ->
                new Copy(term, in.i64(), LogPosition.read(in), readEntries(in), in.varint(), LogPosition.read(in));
            default -> throw new MalformedException("unknown replication message " + kind);
        };
    }

    private static void writeEntries(ByteWriter out, List<Entry> entries, Consumer<Payload> writeBlob) {
        out.varint(entries.size());
        for (Entry entry : entries) {
            out.varint(entry.term());
            writeBlob.accept(entry.bytes());
        }
    }

    private static List<Entry> readEntries(ByteReader in) {
        List<Entry> entries = new ArrayList<>();
        int start = in.position();
        for (int left = in.count(); left > 0; left--) {
            long term = in.varint();
            int length = in.count();
            if (length == 0) {
                throw new MalformedException("a log entry is empty");
            }
            entries.add(new Entry(term, Payload.of(in.array(), in.skip(length), length)));
        }
        if (!Payload.of(in.array(), start, in.position() - start).isCompact()) {
            entries.replaceAll(entry -> new Entry(entry.term(), entry.bytes().toArray()));
        }
        return entries;
    }
}
