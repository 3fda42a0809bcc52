package io.muster.objects;

import static io.muster.objects.ObjectType.Effect.READS;
import static io.muster.objects.ObjectType.Effect.UPDATES;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A cyclic barrier. An anonymous arrival is its parked call. A named arrival is a mark against the party, which
 * outlives the call, so that a party can die and arrive again without counting twice.
 */
final class Barrier implements LiveObject {
    static final DeclaredType TYPE =
            new DeclaredType("barrier", Barrier::new, Map.of("await", UPDATES, "status", READS, "abort", UPDATES));

    /** Two lists of this many of the longest names fit in a result. */
    private static final int MAX_LISTED = 8_000;

    private static final long NEVER = Long.MAX_VALUE;
    private static final int PROGRESS = 1;
    private static final int PARTY = 2;
    private static final int ANONYMOUS_WAITER = 3;
    private static final int NAMED_WAITER = 4;

    private final Waiters anonymous = new Waiters();
    private final Waiters named = new Waiters();
    private final Roster roster = new Roster();

    /** By place in the roster. */
    private final BitSet arrived = new BitSet();

    private int namedArrivals;
    private int parties;
    private long round;
    private long abortedRound = NEVER;
    private String abortMessage = "";

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        switch (call.method()) {
            case "await" -> await(arguments, call);
            case "status" -> {
                arguments.end();
                call.complete(Values.result(status()));
            }
            case "abort" -> call.complete(abort(arguments, call));
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    private void await(Arguments arguments, Invocation call) {
        int count = (int) arguments.integer("PARTIES", 1, Roster.MAX_PARTIES);
        Object party = arguments.hasMore() ? arguments.party() : null;
        long partysRound = party == null ? round : arguments.integer("ROUND", 0, NEVER - 1);
        arguments.end();
        if (parties != 0 && count != parties) {
            throw new Refusal(Status.FAILED, "the barrier has " + parties + " parties, not " + count);
        }
        if (party instanceof Long number && number >= count) {
            throw arguments.bad("PARTY must be below PARTIES, which is " + count + ", not " + number);
        }
        if (party != null && !admit(party, partysRound, count)) {
            call.complete(partysRound);
            return;
        }
        parties = count;
        if (namedArrivals + anonymous.size() + (party == null ? 1 : 0) < parties) {
            (party == null ? anonymous : named).add(call.park());
            return;
        }
        byte[] release = Values.result(round++);
        endRound(call, release);
        call.complete(release);
    }

    /** Marks a named party as arrived, or returns false if its round has already opened. */
    private boolean admit(Object party, long partysRound, int count) {
        if (partysRound >= abortedRound) {
            throw new Refusal(Status.ABORTED, abortMessage);
        }
        if (partysRound > round) {
            throw new Refusal(Status.FAILED, "the barrier is in round " + round + ", not yet in " + partysRound);
        }
        int place = roster.placeOf(party);
        if (place < 0 && roster.size() == count) {
            throw new Refusal(Status.FAILED, "'" + party + "' is not one of the barrier's " + count + " parties");
        }
        if (partysRound < round) {
            if (place < 0) {
                throw new Refusal(Status.FAILED, "round " + partysRound + " opened without '" + party + "'");
            }
            return false;
        }
        if (place < 0) {
            place = roster.add(party);
        }
        if (!arrived.get(place)) {
            arrived.set(place);
            namedArrivals++;
        }
        return true;
    }

    private int abort(Arguments arguments, Context context) {
        String reason = arguments.hasMore() ? ": " + arguments.text("REASON") : "";
        arguments.end();
        String message = "the barrier was aborted in round " + round + reason;
        if (abortedRound == NEVER) {
            abortedRound = round;
            abortMessage = message;
        }
        return endRound(context, Status.ABORTED.result(message));
    }

    private int endRound(Context context, byte[] result) {
        arrived.clear();
        namedArrivals = 0;
        int woken = named.size() + anonymous.size();
        named.clear();
        anonymous.clear();
        context.wakeAll(result);
        return woken;
    }

    private Map<String, Object> status() {
        return Map.of(
                "round",
                round,
                "parties",
                parties,
                "waiting",
                namedArrivals + anonymous.size(),
                "arrived",
                arrived.stream().limit(MAX_LISTED).mapToObj(roster::at).toList(),
                "missing",
                expectedParties()
                        .filter(party -> !hasArrived(party))
                        .limit(MAX_LISTED)
                        .toList());
    }

    /** Numbered parties are known before they first arrive; others only after. */
    private Stream<Object> expectedParties() {
        boolean numbered = roster.size() > 0 && roster.at(0) instanceof Long;
        return numbered
                ? LongStream.range(0, parties).mapToObj(Long::valueOf)
                : IntStream.range(0, roster.size()).mapToObj(roster::at);
    }

    private boolean hasArrived(Object party) {
        int place = roster.placeOf(party);
        return place >= 0 && arrived.get(place);
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        if (!anonymous.remove(waiter)) {
            named.remove(waiter);
        }
        return true;
    }

    @Override
    public Saved save() {
        ByteWriter progress = new ByteWriter().varint(parties).varint(round);
        progress.varint(abortedRound).text(abortMessage).blob(arrived.toByteArray());
        return roster.save(new Records().add(PROGRESS, progress), PARTY)
                .add(ANONYMOUS_WAITER, anonymous.toArray())
                .add(NAMED_WAITER, named.toArray());
    }

    @Override
    public void restore(ByteReader part) {
        Records.read(part, tag -> {
            switch (tag) {
                case PROGRESS -> {
                    parties = part.upTo(Roster.MAX_PARTIES);
                    round = part.varint();
                    abortedRound = part.varint();
                    abortMessage = part.text();
                    arrived.or(BitSet.valueOf(part.blob()));
                    namedArrivals = arrived.cardinality();
                }
                case PARTY -> roster.restore(part);
                case ANONYMOUS_WAITER -> anonymous.add(part.varint());
                case NAMED_WAITER -> named.add(part.varint());
                default -> throw Records.unknown(tag);
            }
        });
    }

    @Override
    public long bytes() {
        return 104 + abortMessage.length() + roster.bytes() + anonymous.bytes() + named.bytes();
    }
}
