package io.muster.node.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.node.wire.EnvelopeWriter;
import io.muster.node.wire.Envelopes;
import io.muster.objects.core.Arguments;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.state.apply.Staging;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Adds up, at a primary, the pieces that several nodes {@link Offer} for one slot at the end of a set, so that the log
 * gets one. The set cannot be done before the last node's batch anyway. Nothing here has to last, since the
 * answers say which batches share a piece. Owned by the node thread.
 */
public final class OfferedPieces {
    private static final byte[] RANGE = Operation.RANGE_TYPE.getBytes(UTF_8);
    private static final byte[] SHARE = Staging.SHARE.getBytes(UTF_8);

    /** After this long with no offer, the other nodes are taken to have none. */
    private static final long PATIENCE_NANOS = 60_000_000;

    private final Map<SetAddress, Gathering> gatherings = new LinkedHashMap<>(0);
    private final LongSupplier nanoClock;
    private final long maxBytes;
    private final Sink log;
    private long bytes;

    /** Takes a run of calls. */
    public interface Sink {
        void add(byte[] bytes, int offset, int length);
    }

    public OfferedPieces(LongSupplier nanoClock, long maxBytes, Sink log) {
        this.nanoClock = nanoClock;
        this.maxBytes = maxBytes;
        this.log = log;
    }

    public long bytes() {
        return bytes;
    }

    public boolean isEmpty() {
        return gatherings.isEmpty();
    }

    /** Takes the offers out of a run of first copies of writes, and passes the rest on. */
    public void sift(byte[] run, int offset, int length) {
        int from = offset;
        if (length >= Offer.LEAST_PIECE_BYTES) {
            for (Envelopes calls = new Envelopes().wrap(run, offset, length); calls.next(); ) {
                if (calls.callLength() >= Offer.LEAST_PIECE_BYTES
                        && !calls.isCombined()
                        && take(calls.parseInto(new Envelope()))) {
                    passOn(run, from, calls.start());
                    from = calls.end();
                }
            }
        }
        passOn(run, from, offset + length);
    }

    /** Passes on what has waited long enough. */
    public void sendOverdue() {
        if (gatherings.isEmpty()) {
            return;
        }
        long now = nanoClock.getAsLong();
        gatherings.values().removeIf(gathering -> {
            boolean over = now - gathering.heardAt >= PATIENCE_NANOS || bytes > maxBytes;
            if (over) {
                gathering.pieces.values().forEach(Shared::send);
            }
            return over;
        });
    }

    private void passOn(byte[] run, int from, int to) {
        if (from < to) {
            log.add(run, from, to - from);
        }
    }

    private boolean take(Envelope envelope) {
        CallView call = envelope.call();
        if (!call.type().is(RANGE) || !call.method().is(SHARE)) {
            return false;
        }
        ByteReader in = new ByteReader(call.bytes(), call.argumentsOffset(), call.argumentsLength());
        Arguments arguments = new Arguments(Staging.SHARE, in);
        long batch = arguments.integer("BATCH");
        arguments.integer("TURN");
        SetAddress set = SetAddress.of(call.namespace(), arguments.bytes("SET"));
        Upload.Label label = new Upload.Label(set, batch, arguments.integer("WORKER"));
        arguments.longs("OTHERS");
        Offer offer = Offer.read(arguments.longs("OFFER"));
        gatherings.computeIfAbsent(set, _ -> new Gathering()).add(label, offer, envelope, in);
        return true;
    }

    /** One set's offers. */
    private final class Gathering {
        private final Map<Long, Offer> offersByBatch = new LinkedHashMap<>();
        private final Map<Integer, Shared> pieces = new LinkedHashMap<>();
        private long heardAt;

        void add(Upload.Label label, Offer offer, Envelope envelope, ByteReader writes) {
            heardAt = nanoClock.getAsLong();
            boolean isNews = offersByBatch.putIfAbsent(label.batch(), offer) == null;
            Shared piece = pieces.computeIfAbsent(Slots.of(envelope.call()), slot -> new Shared(label, slot, envelope));
            piece.add(label.batch(), envelope, writes);
            if (isNews) {
                pieces.values().removeIf(this::sendIfWhole);
            } else if (sendIfWhole(piece)) {
                pieces.remove(piece.slot);
            }
        }

        private boolean sendIfWhole(Shared piece) {
            long offers = offersByBatch.values().stream()
                    .filter(offer -> offer.has(piece.slot))
                    .count();
            boolean whole =
                    piece.batches.size() >= Offer.MOST_NODES || (piece.batches.size() >= offers && hasHeardAll());
            if (whole) {
                piece.send();
            }
            return whole;
        }

        /** Or all but some stragglers, who are too few for a batch like these. */
        private boolean hasHeardAll() {
            var sent = offersByBatch.values().stream()
                    .mapToLong(offer -> offer.progress().sent())
                    .summaryStatistics();
            long count = offersByBatch.values().iterator().next().progress().count();
            return sent.getSum() + sent.getMin() / 2 >= count;
        }
    }

    /** A piece, which belongs to the first of its batches. */
    private final class Shared {
        private final Upload.Label label;
        private final int slot;
        private final int origin;
        private final long tag;
        private final SlotWrites gathered = new SlotWrites();
        private final LongSet batches = new LongArraySet();
        private final LongArrayList otherAddresses = new LongArrayList();
        private long weight;

        Shared(Upload.Label label, int slot, Envelope first) {
            this.label = label;
            this.slot = slot;
            origin = first.origin();
            tag = first.tag();
        }

        void add(long batch, Envelope envelope, ByteReader writes) {
            if (!batches.add(batch)) {
                return;
            }
            if (batch != label.batch()) {
                otherAddresses.add(envelope.origin());
                otherAddresses.add(envelope.tag());
            }
            while (writes.hasMore()) {
                long gained = gathered.add(AttemptWrite.readStaged(writes, slot), maxBytes - bytes);
                weight += gained;
                bytes += gained;
            }
        }

        void send() {
            Upload.Piece piece = new Upload.Piece(0, slot, gathered.entries(), 0);
            ByteWriter call = label.call(piece, Staging.SHARE, otherAddresses.toLongArray(), new long[0]);
            EnvelopeWriter run = new EnvelopeWriter(Envelopes.HEADER_BYTES + call.size());
            run.addWhole(new EnvelopeWriter.Call(origin, tag, 0, call.array(), 0, 0, call.size()));
            bytes -= weight;
            log.add(run.bytes().array(), 0, run.bytes().size());
        }
    }
}
