package io.muster.node.pile;

import static java.util.Objects.requireNonNull;

import io.muster.node.pile.Pulls.Service;
import io.muster.node.status.PathCounters;
import io.muster.node.status.PathEvent;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Payload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls parts from several nodes once there is room for them, and adds them up as they come. Where they would fill this
 * node's link, junctions each add up one of the {@link Rows} first. Owned by the node thread.
 */
public final class Gatherings {
    private static final Logger LOG = LoggerFactory.getLogger(Gatherings.class);
    private static final List<Service> SERVICES = List.of(Service.values());

    /** Adds up one service's answers. One thread uses it at a time. */
    public interface Sum {
        void add(Payload part);

        /** Gives the sum in the form of a part, and frees its memory. */
        Payload finish();

        /** Whether the parts that have not been asked for should be left out. */
        default boolean isFull() {
            return false;
        }
    }

    /** A node, what to ask it, and about how long its answer will be. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Source(int node, byte[] request, long bytes) {}

    private final Pulls pulls;
    private final Adders adders;
    private final Rows rows;
    private final PathCounters counters;
    private final long roomBytes;
    private final Map<Service, Supplier<Sum>> sums = new EnumMap<>(Service.class);
    private final Line own = new Line();

    /** Apart, or two nodes that are each other's junctions could each hold the room that the other waits for. */
    private final Line asJunction = new Line();

    /** One gathering has at most so many bytes on their way, or else one part. */
    public Gatherings(Pulls pulls, Adders adders, Rows rows, PathCounters counters, long roomBytes) {
        this.pulls = pulls;
        this.adders = adders;
        this.rows = rows;
        this.counters = counters;
        this.roomBytes = roomBytes;
        pulls.serve(Service.ROW_SUM, (_, request, answer) -> addUpRow(new ByteReader(request), answer));
    }

    /** Call it while the node is being built. */
    public void addWith(Service service, Supplier<Sum> newSum) {
        sums.put(service, newSum);
    }

    /**
     * Gives the sum of the parts at hand and all but the missing sources, which may be empty. It may be done before it
     * returns. The sum keeps its room until the task that is returned has run, which it may do early or often.
     */
    public Runnable gather(
            Service service, List<Source> sources, List<Payload> atHand, BiConsumer<Payload, List<Source>> done) {
        Gathering gathering = new Gathering(service, rows.of(sources, roomBytes), atHand, own, done);
        gathering.keepsRoom = true;
        own.admit(gathering);
        return gathering::letGo;
    }

    /** Whether a gathering of so many bytes would have to wait for room. */
    public boolean wouldWait(long bytes) {
        long room = Math.min(bytes, roomBytes);
        return room >= adders.bulkBytes() && !(own.waiting.isEmpty() && own.fits(room));
    }

    private void addUpRow(ByteReader request, Consumer<@Nullable Payload> answer) {
        Service service = SERVICES.get(request.upTo(SERVICES.size() - 1));
        List<Source> row = new ArrayList<>();
        while (request.hasMore()) {
            row.add(new Source(request.natural(), request.blob(), request.varint()));
        }
        BiConsumer<Payload, List<Source>> done = (sum, missing) -> {
            BitSet places = new BitSet();
            missing.forEach(source -> places.set(row.indexOf(source)));
            counters.add(PathEvent.COMBINED_CALLS_ADDED_AT_JUNCTION, Math.max(0, row.size() - missing.size() - 1));
            answer.accept(
                    Payload.join(new ByteWriter().blob(places.toByteArray()).takePayload(), sum));
        };
        asJunction.admit(new Gathering(service, Rows.singly(row), List.of(), asJunction, done));
    }

    /** Gatherings take room in the order in which they came. A quarter more lets others pass one that is slow. */
    private final class Line {
        private final Deque<Gathering> waiting = new ArrayDeque<>();
        private long heldBytes;

        void admit(Gathering gathering) {
            if (gathering.room < adders.bulkBytes()) {
                heldBytes += gathering.room;
                gathering.goOn();
            } else {
                waiting.add(gathering);
                giveBack(0);
            }
        }

        boolean fits(long bytes) {
            return heldBytes + bytes <= roomBytes + roomBytes / 4;
        }

        void giveBack(long bytes) {
            heldBytes -= bytes;
            while (!waiting.isEmpty() && fits(waiting.element().room)) {
                Gathering next = waiting.remove();
                heldBytes += next.room;
                next.goOn();
            }
        }
    }

    private final class Gathering {
        long room;
        boolean keepsRoom;

        private final Service service;
        private final Line line;
        private final BiConsumer<Payload, List<Source>> done;
        private final Deque<List<Source>> unasked;
        private final List<Source> missing = new ArrayList<>(0);
        private final List<Source> arrived = new ArrayList<>();
        private List<Payload> unadded;
        private @Nullable Sum sum;
        private int unanswered;
        private boolean isAdding;
        private boolean isFull;
        private boolean isSpoiled;
        private boolean isDone;

        /** What has been asked for and has not come, and what has come and is not in the sum. */
        private long comingBytes;

        private long unaddedBytes;

        Gathering(
                Service service,
                List<List<Source>> rows,
                List<Payload> atHand,
                Line line,
                BiConsumer<Payload, List<Source>> done) {
            this.service = service;
            this.line = line;
            this.done = done;
            unasked = new ArrayDeque<>(rows);
            unadded = new ArrayList<>(atHand);
            unaddedBytes = lengthOf(atHand);
            long bytes = 0;
            for (List<Source> row : rows) {
                bytes += Rows.bytesOf(row);
            }
            room = Math.min(bytes, roomBytes);
        }

        void goOn() {
            while (!unasked.isEmpty() && mayAsk(unasked.element())) {
                ask(unasked.remove());
            }
            if (isAdding) {
                return;
            }
            boolean isLast = unanswered == 0 && unasked.isEmpty();
            if (sum == null && unadded.size() < 2) {
                if (isLast) {
                    end(unadded.isEmpty() ? Payload.EMPTY : unadded.getFirst());
                }
            } else if (isLast || !unadded.isEmpty()) {
                add(isLast);
            }
        }

        private boolean mayAsk(List<Source> row) {
            boolean isIdle = unanswered == 0 && !isAdding && unadded.size() < (sum == null ? 2 : 1);
            return isIdle || comingBytes + Rows.bytesOf(row) + (arrived.isEmpty() ? 0 : unaddedBytes) <= room;
        }

        private void ask(List<Source> row) {
            if (isFull || isSpoiled) {
                missing.addAll(row);
                return;
            }
            unanswered++;
            comingBytes += Rows.bytesOf(row);
            Source first = row.getFirst();
            boolean isAlone = row.size() == 1;
            pulls.ask(
                    isAlone ? first.node() : rows.junctionOf(row),
                    isAlone ? service : Service.ROW_SUM,
                    isAlone ? first.request() : requestFor(row),
                    answer -> onAnswer(row, answer),
                    () -> onAnswer(row, null));
        }

        private byte[] requestFor(List<Source> row) {
            ByteWriter out = new ByteWriter().varint(SERVICES.indexOf(service));
            row.forEach(
                    source -> out.varint(source.node()).blob(source.request()).varint(source.bytes()));
            return out.toArray();
        }

        private void onAnswer(List<Source> row, @Nullable Payload answer) {
            unanswered--;
            comingBytes -= Rows.bytesOf(row);
            BitSet lacking = new BitSet();
            Payload part = answer == null ? Payload.EMPTY : answer;
            if (answer == null) {
                lacking.set(0, row.size());
            } else if (row.size() > 1) {
                ByteReader in = answer.reader();
                lacking = BitSet.valueOf(in.blob());
                part = Payload.of(in);
            }
            for (int i = 0; i < row.size(); i++) {
                if (!lacking.get(i)) {
                    arrived.add(row.get(i));
                } else if (row.size() == 1) {
                    missing.add(row.get(i));
                } else {
                    unasked.add(List.of(row.get(i))); // The fault may be the junction's.
                }
            }
            if (!part.isEmpty()) {
                unadded.add(part);
                unaddedBytes += part.length();
            }
            goOn();
        }

        private void add(boolean isLast) {
            Sum into = sum != null ? sum : requireNonNull(sums.get(service)).get();
            List<Payload> parts = unadded;
            long bytes = lengthOf(parts);
            sum = into;
            unadded = new ArrayList<>();
            isAdding = true;
            adders.run(isLast ? bytes + room : bytes, () -> addAll(into, parts, isLast), result -> {
                isAdding = false;
                isSpoiled |= result.isEmpty();
                unaddedBytes -= bytes;
                if (!isLast) {
                    isFull = into.isFull();
                    goOn();
                } else if (isSpoiled) {
                    missing.addAll(arrived);
                    end(Payload.EMPTY);
                } else {
                    end(result.orElseThrow());
                }
            });
        }

        private void end(Payload total) {
            isDone = true;
            shrinkTo(keepsRoom ? total.length() : 0);
            done.accept(total, missing);
        }

        void letGo() {
            keepsRoom = false;
            if (isDone) {
                shrinkTo(0);
            }
        }

        private void shrinkTo(long bytes) {
            long spare = Math.max(0, room - bytes);
            room -= spare;
            line.giveBack(spare);
        }
    }

    /** Gives nothing if a part is malformed, since the sum may then hold some of it. */
    private static Optional<Payload> addAll(Sum sum, List<Payload> parts, boolean isLast) {
        boolean isSound = true;
        try {
            parts.forEach(sum::add);
        } catch (MalformedException e) {
            LOG.error("A peer sent a malformed total: {}", e.getMessage());
            isSound = false;
        }
        Payload total = isLast ? sum.finish() : Payload.EMPTY;
        return isSound ? Optional.of(total) : Optional.empty();
    }

    private static long lengthOf(List<Payload> parts) {
        long bytes = 0;
        for (Payload part : parts) {
            bytes += part.length();
        }
        return bytes;
    }
}
