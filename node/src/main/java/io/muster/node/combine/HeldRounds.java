package io.muster.node.combine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.PileNotice.Form;
import io.muster.node.wire.PileNotice.Parties;
import io.muster.node.wire.PileNotice.RoundKey;
import io.muster.protocol.CallView;
import io.muster.state.api.StateView;
import io.muster.state.apply.Turns;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Leaves the piles of a group's allreduces at their homes until they cover all the parties that a round lacks, so that the
 * round logs one total however far apart its parties come. Any other call on the object first has them logged,
 * and so do a takeover, which could make a member stale, and a monitor's question of who waits.
 */
final class HeldRounds {
    /** It only waits for the round's result, as the held calls do. */
    private static final byte[] TOTAL = "total".getBytes(UTF_8);

    private static final byte[] TAKEOVER = Turns.RAISE.getBytes(UTF_8);
    private static final byte[] WHO_WAITS = "waiting".getBytes(UTF_8);
    private static final int BYTES_PER_FOLLOWER = 256;

    /**
     * How long a call that is for no one object waits for totals on their way to the log. A monitor's next look finds the
     * parties that it has passed. A takeover that passes its own stale member only has the pile's others sent again.
     */
    private static final long BYSTANDERS_PATIENCE_MILLIS = 700;

    private final LedGroup group;
    private final Consumer<OfferedPile> release;
    private final Consumer<OfferedPile> tellNew;
    private final long mostFollowingBytes;
    private final Map<RoundKey, Round> rounds = new LinkedHashMap<>();
    private final List<Follower> followers = new ArrayList<>(0);
    private long followingBytes;
    private long lastSerial;

    /** The rounds of one object, of a whole namespace or of the whole group. */
    private record RoundScope(
            @Nullable Long namespace, @Nullable Long objectKey) {
        static final RoundScope GROUP = new RoundScope(null, null);

        boolean has(RoundKey round) {
            return (namespace == null || namespace == round.namespace())
                    && (objectKey == null || objectKey == round.objectKey());
        }
    }

    /** What waits until some rounds' piles up to this serial number have been applied. */
    private record Follower(RoundScope scope, long serial, long latestAt, long bytes, Runnable go) {}

    private static final class Round {
        final RoundKey key;
        final int size;
        final int termsHash;

        /** Those that are yet to be compared with the state, and whether each has been taken for a repeat before. */
        final SequencedMap<OfferedPile, Boolean> unjudged = new LinkedHashMap<>();

        /** The others, held or on their way, with their serial numbers. No two have a party in common. */
        final SequencedMap<OfferedPile, Long> accepted = new LinkedHashMap<>();

        final List<OfferedPile> held = new ArrayList<>();

        /** The parties of the accepted, or null if they must be worked out again. */
        @Nullable
        BitSet offered;

        long dueAt = Long.MAX_VALUE;
        long judgedAtIndex = -1;

        Round(Parties first) {
            key = first.round();
            size = first.count();
            termsHash = first.termsHash();
        }

        BitSet offered() {
            if (offered == null) {
                BitSet all = new BitSet();
                accepted.keySet().forEach(pile -> all.or(partiesOf(pile).present()));
                offered = all;
            }
            return offered;
        }
    }

    HeldRounds(LedGroup group, Consumer<OfferedPile> release, Consumer<OfferedPile> tellNew, long mostFollowingBytes) {
        this.group = group;
        this.release = release;
        this.tellNew = tellNew;
        this.mostFollowingBytes = mostFollowingBytes;
    }

    boolean isEmpty() {
        return rounds.isEmpty() && followers.isEmpty();
    }

    /** Returns whether it has taken a new pile, as it does one that a round has at a home. */
    boolean holds(OfferedPile pile) {
        Parties parties = pile.notice.parties();
        if (parties == null || pile.goesApart) {
            return false;
        } else if (pile.notice.form() == Form.OFFER) {
            roundOf(pile).unjudged.put(pile, false);
            return true;
        }
        Round round = rounds.get(parties.round());
        if (round != null && round.termsHash != parties.termsHash()) {
            release(round);
        }
        return false;
    }

    /** It has been offered again, perhaps with more parties or less patience. */
    void onChanged(OfferedPile pile, long now) {
        Round round = rounds.get(partiesOf(pile).round());
        if (round != null && round.accepted.containsKey(pile)) {
            note(round, pile, now);
        }
    }

    void forget(OfferedPile pile) {
        Round round = rounds.get(partiesOf(pile).round());
        if (round != null && round.accepted.remove(pile) != null) {
            round.offered = null;
        }
    }

    /** Passes on the calls at once, apart from those on an object with piles, which follow them. */
    void sift(CallSection calls, long now, Consumer<CallSection> passOn) {
        Envelope envelope = new Envelope();
        int start = calls.offset();
        RoundScope awaited = null;
        for (Envelopes run = new Envelopes().wrap(calls.bytes(), start, calls.length()); run.next(); ) {
            RoundScope next = run.isCombined() ? null : awaitedBy(run.parseInto(envelope));
            if (!Objects.equals(next, awaited)) {
                passOn(calls.slice(start, run.start()), awaited, now, passOn);
                start = run.start();
                awaited = next;
            }
        }
        passOn(calls.slice(start, calls.offset() + calls.length()), awaited, now, passOn);
    }

    void turn(long now) {
        for (Follower follower : List.copyOf(followers)) {
            if (now >= follower.latestAt || rounds.values().stream().noneMatch(round -> isAhead(round, follower))) {
                followers.remove(follower);
                followingBytes -= follower.bytes;
                follower.go.run();
            }
        }
        for (Round round : rounds.values()) {
            StateView view =
                    round.unjudged.isEmpty() && round.judgedAtIndex == group.appliedIndex() ? null : group.view();
            if (view != null) {
                RoundKey key = round.key;
                judge(round, view.countedParties(key.namespace(), key.objectKey(), key.round(), round.termsHash), now);
            }
            if (now >= round.dueAt) {
                release(round);
            }
        }
        rounds.values().removeIf(round -> round.unjudged.isEmpty() && round.accepted.isEmpty());
    }

    /** With no counted parties, the round is over or has other terms. */
    private void judge(Round round, @Nullable BitSet counted, long now) {
        int firstNew = round.held.size();
        List<OfferedPile> repeats = new ArrayList<>(0);
        round.unjudged.forEach((pile, hasWaited) -> {
            BitSet present = partiesOf(pile).present();
            if (counted == null || present.intersects(counted) || (hasWaited && present.intersects(round.offered()))) {
                pile.goesApart = true;
                release.accept(pile);
            } else if (present.intersects(round.offered())) {
                repeats.add(pile);
            } else {
                round.accepted.put(pile, ++lastSerial);
                round.held.add(pile);
                note(round, pile, now);
            }
        });
        round.unjudged.clear();
        // The first copy's home may be dead, and then the repeat is new after all.
        repeats.forEach(pile -> follow(
                new RoundScope(round.key.namespace(), round.key.objectKey()),
                Long.MAX_VALUE,
                0,
                () -> roundOf(pile).unjudged.put(pile, true)));
        round.judgedAtIndex = group.appliedIndex();
        if (counted != null) {
            counted.or(round.offered());
        }
        if (counted == null || counted.nextClearBit(0) >= round.size) {
            release(round);
        }
        round.held.stream()
                .skip(firstNew)
                .filter(pile -> partiesOf(pile).asksIfNew())
                .forEach(tellNew);
    }

    /** A party that comes with another size of round, shape or merge should hear at once that it does not fit. */
    private static void note(Round round, OfferedPile pile, long now) {
        Parties parties = partiesOf(pile);
        round.offered().or(parties.present());
        round.dueAt =
                Math.min(round.dueAt, now + (parties.termsHash() == round.termsHash ? parties.patienceMillis() : 0));
        round.judgedAtIndex = -1;
    }

    private void release(Round round) {
        round.held.forEach(release);
        round.held.clear();
        round.dueAt = Long.MAX_VALUE;
    }

    private void passOn(CallSection calls, @Nullable RoundScope awaited, long now, Consumer<CallSection> passOn) {
        if (awaited != null && followingBytes < mostFollowingBytes) {
            CallSection kept = calls.compact();
            long latestAt = awaited.objectKey == null ? now + BYSTANDERS_PATIENCE_MILLIS : Long.MAX_VALUE;
            follow(awaited, latestAt, BYTES_PER_FOLLOWER + kept.length(), () -> passOn.accept(kept));
        } else if (calls.length() > 0) {
            passOn.accept(calls);
        }
    }

    private void follow(RoundScope scope, long latestAt, long bytes, Runnable go) {
        rounds.values().stream().filter(round -> scope.has(round.key)).forEach(this::release);
        followers.add(new Follower(scope, lastSerial, latestAt, bytes, go));
        followingBytes += bytes;
    }

    private static boolean isAhead(Round round, Follower follower) {
        return follower.scope.has(round.key)
                && !round.accepted.isEmpty()
                && round.accepted.firstEntry().getValue() <= follower.serial;
    }

    private @Nullable RoundScope awaitedBy(Envelope envelope) {
        CallView call = envelope.call();
        if (call.isSystem() && call.method().is(WHO_WAITS)) {
            return RoundScope.GROUP;
        } else if (call.isSystem() ? !call.method().is(TAKEOVER) : call.method().is(TOTAL)) {
            return null;
        }
        RoundScope scope = new RoundScope(call.namespace(), call.isSystem() ? null : envelope.objectKey());
        for (RoundKey round : rounds.keySet()) {
            if (scope.has(round)) {
                return scope;
            }
        }
        return null;
    }

    private Round roundOf(OfferedPile pile) {
        Parties parties = partiesOf(pile);
        return rounds.computeIfAbsent(parties.round(), _ -> new Round(parties));
    }

    private static Parties partiesOf(OfferedPile pile) {
        return requireNonNull(pile.notice.parties());
    }
}
