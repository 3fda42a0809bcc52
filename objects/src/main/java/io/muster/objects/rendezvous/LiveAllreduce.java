package io.muster.objects.rendezvous;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.SHRINKS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Forecast;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.Latecomers;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.SavedSums;
import io.muster.objects.rendezvous.Contribution.Terms;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Carries;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A barrier that carries data: each party contributes to a numbered round, and the round's result exists once all have.
 * That is the merge of their vectors, the list of their values, or one party's value. Rounds are independent.
 *
 * <p>A party counts once. A repeat that differs from its first contribution is refused, and a first contribution that
 * is invalid, finds no room or does not fit the round fails the round, since the others would otherwise wait for ever.
 */
public final class LiveAllreduce extends Rendezvous implements LiveObject.Collective, Forecast.Source {
    public static final DeclaredType TYPE = new DeclaredType(
            "allreduce",
            LiveAllreduce::new,
            Map.of(
                    "reduce",
                    GROWS,
                    "contribute",
                    GROWS,
                    "allgather",
                    GROWS,
                    "broadcast",
                    GROWS,
                    "total",
                    UPDATES,
                    "fail",
                    UPDATES,
                    "keep-from",
                    SHRINKS,
                    "status",
                    READS,
                    "abort",
                    UPDATES),
            Contributions.COMBINER);

    private static final int MAX_OPEN_ROUNDS = 1024;

    private final TreeMap<Long, OpenRound> open = new TreeMap<>();
    private final FinishedRounds finished = new FinishedRounds();
    private long openBytes;
    private @Nullable String abortMessage;

    /** Rewrites the arguments of a combined call that version 3 staged. Later versions stage none. */
    public static ByteReader packOldTotal(ByteReader old) {
        ByteWriter out = new ByteWriter();
        Contributions.readCombined(old, LogRules.VERSION_3).writeAsApplied(out);
        return new ByteReader(out.array(), 0, out.size());
    }

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        switch (call.method()) {
            case "reduce", "contribute", "allgather", "broadcast", "fail" -> readAndContribute(arguments, call);
            case Combiner.METHOD -> contribute(Contributions.readCombined(call.arguments(), call.rules()), call);
            case "total" -> {
                long round = readRound(arguments);
                reserveKnownResult(round, call);
                await(round, call);
            }
            case "keep-from" -> {
                finished.keepFrom(readRound(arguments));
                forgetOldest(call);
                call.complete(CommonResults.NULL);
            }
            case "status" -> {
                arguments.end();
                call.complete(Values.result(status()));
            }
            case "abort" -> call.complete(abort(arguments, call));
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    @Override
    public Forecast forecast(LogRules rules) {
        return new RoundForecast(open, this::isOver, rules);
    }

    /** It rises whenever a total is let go, even that of a round which ended after later ones had been. */
    public long forgottenBytes() {
        return finished.forgottenBytes();
    }

    @Override
    public @Nullable BitSet countedParties(long number, int termsHash) {
        OpenRound round = open.get(number);
        boolean differs = round != null && round.terms.toString().hashCode() != termsHash;
        return abortMessage != null || isOver(number) || differs
                ? null
                : round == null ? new BitSet() : round.counted();
    }

    /** The totals of the rounds below this are not kept. */
    public long oldestKept() {
        return finished.oldestKept();
    }

    private void readAndContribute(Arguments arguments, Invocation call) {
        ByteReader in = call.arguments();
        int start = in.position();
        Contribution given;
        try {
            given = switch (call.method()) {
                case "reduce", "contribute" ->
                    Contributions.readOne(arguments, call.method().equals("reduce"), call.rules());
                case "fail" -> throw RefusedParty.refusalIn(arguments);
                default -> PartyValue.read(arguments, call.method().equals("broadcast"));
            };
        } catch (Refusal | MalformedException fault) {
            if (fault instanceof MalformedException && !call.rules().failsRoundsOnEveryRefusal()) {
                throw fault;
            }
            Refusal invalid = fault instanceof Refusal refusal ? refusal : Refusal.ofMalformed(call.method(), fault);
            ByteReader again = new ByteReader(in.array(), start, in.position() + in.remaining() - start);
            if (!call.rules().failsRounds() || !onRefusal(again, String.valueOf(invalid.getMessage()), call)) {
                throw invalid;
            }
            call.complete(invalid.result());
            return;
        }
        contribute(given, call);
    }

    @Override
    public boolean onRefusal(ByteReader arguments, String cause, Context context) {
        RefusedParty refused = RefusedParty.read(arguments);
        return refused != null && failWithout(refused, cause, context);
    }

    @Override
    public long bytesOfRound(ByteReader arguments) {
        RefusedParty refused = RefusedParty.read(arguments);
        OpenRound round = refused == null ? null : open.get(refused.round());
        return round == null ? 0 : round.leastBytes();
    }

    @Override
    public long keptTotalsBytes() {
        return finished.bytes();
    }

    private boolean failWithout(RefusedParty refused, String cause, Context context) {
        OpenRound round = open.get(refused.round());
        if (abortMessage != null || isOver(refused.round()) || (round != null && round.has(refused.party()))) {
            return false;
        }
        String party = refused.party() < 0 ? "a party" : "party " + refused.party();
        fail(refused.round(), "the call of " + party + " was refused: " + cause, context);
        return true;
    }

    private void contribute(Contribution given, Invocation call) {
        long number = given.round();
        OpenRound round = open.get(number);
        FinishedRounds.Round ended = finished.get(number);
        if (ended != null && ended.isAborted()) {
            call.complete(ended.result());
            return;
        }
        boolean areNew = areNew(given, round);
        if (round != null && areNew && !given.terms().equals(round.terms) && mayFailRound(call)) {
            String conflict = "party " + given.party(0) + " came for " + given.terms() + ", but party "
                    + round.firstParty() + " for " + round.terms;
            call.complete(fail(number, conflict, call));
            return;
        }
        if (round != null) {
            requireAlike(given, round.terms, areNew, round.fingerprints());
        } else if (ended != null) {
            requireAlike(given, ended.terms, false, ended.fingerprints);
        }
        if (given.waits()) {
            requireAwaitable(number);
            reserveKnownResult(number, call);
        } else if (!isOver(number)) {
            requireNotAborted();
        }
        byte[] result = null;
        if (areNew) {
            result = count(given, round, call);
        } else if (given.members() > 1) {
            throw new Refusal(Status.FAILED, "some of these parties have counted in round " + number);
        }
        if (!given.waits()) {
            call.complete(CommonResults.NULL);
        } else if (result != null) {
            call.complete(result);
        } else {
            answerOrPark(number, given.members(), call);
        }
    }

    private void reserveKnownResult(long number, Invocation call) {
        FinishedRounds.Round ended = finished.get(number);
        if (ended != null) {
            call.reserveResult(ended.result());
        }
    }

    /** A combined call that fails must change nothing. Its members then come one by one, unless they are tasks' writes. */
    private static boolean mayFailRound(Invocation call) {
        return (!call.method().equals(Combiner.METHOD) || call.isStaged())
                && call.rules().failsRounds();
    }

    private byte[] fail(long number, String cause, Context context) {
        byte[] failure = Status.ABORTED.result("round " + number + " failed: " + cause);
        finish(FinishedRounds.Round.of(number, 0, "", failure, new long[0]), failure, context);
        return failure;
    }

    private static void requireAlike(Contribution given, Terms terms, boolean areNew, long[] fingerprints) {
        Terms offered = given.terms();
        int party = given.party(0);
        if (offered.parties() != terms.parties() || !offered.operation().equals(terms.operation())) {
            throw new Refusal(
                    Status.FAILED, "round " + given.round() + " is " + describe(terms) + ", not " + describe(offered));
        } else if (areNew && !Objects.equals(offered.layout(), terms.layout())) {
            throw new Refusal(
                    Status.BAD_ARGUMENT,
                    "cannot add " + offered.layout() + " to round " + given.round() + ", which holds "
                            + terms.layout());
        }
        long first = fingerprints.length == 0 ? Contribution.NO_FINGERPRINT : fingerprints[party];
        if (first != Contribution.NO_FINGERPRINT
                && first != given.fingerprint(0)
                && first != given.unpackedFingerprint()) {
            throw new Refusal(
                    Status.FAILED,
                    "party " + party + " has already given round " + given.round() + " something else: use another"
                            + " round or a fresh namespace, or call total to accept the result of the first");
        }
    }

    private static String describe(Terms terms) {
        return new Terms(terms.parties(), terms.operation(), null).toString();
    }

    private boolean isOver(long number) {
        return finished.get(number) != null || (number < finished.forgottenBelow() && !open.containsKey(number));
    }

    private boolean areNew(Contribution given, @Nullable OpenRound round) {
        if (round == null && isOver(given.round())) {
            return false;
        }
        BitSet seen = new BitSet();
        for (int member = 0; member < given.members(); member++) {
            int party = given.party(member);
            if (seen.get(party) || (round != null && round.has(party))) {
                return false;
            }
            seen.set(party, given.members() > 1);
        }
        return true;
    }

    /** Returns the round's result if these were its last parties. */
    private byte @Nullable [] count(Contribution given, @Nullable OpenRound before, Invocation call) {
        if (before == null && open.size() == MAX_OPEN_ROUNDS) {
            throw new Refusal(
                    Status.TOO_LARGE,
                    MAX_OPEN_ROUNDS + " rounds are unfinished, the first of them round " + open.firstKey());
        }
        OpenRound round = before == null ? OpenRound.of(given, finished, call) : before;
        long bytesBefore = before == null ? 0 : before.bytes();
        if (before != null) {
            before.add(given, finished, call);
        }
        open.put(round.number, round);
        openBytes += round.bytes() - bytesBefore;
        round.latecomers.note(
                (long) given.party(given.members() - 1), round.count(), round.terms.parties(), call.now());
        if (round.count() < round.terms.parties()) {
            if (before == null && open.size() == 1) {
                call.roundBegan();
            }
            return null;
        }
        byte[] result = round.result();
        Terms terms = round.terms;
        FinishedRounds.Round ended =
                FinishedRounds.Round.of(round.number, terms.parties(), terms.operation(), result, round.fingerprints());
        if (round instanceof OpenSum && call.rules().chargesGrowthOfTotals()) {
            call.chargeUnforeseen(ended.leastBytes() - round.leastBytes());
        } else if (round instanceof OpenGather gather
                && !gather.isAllgather()
                && call.rules().chargesCopyOfBroadcast()) {
            // Records keep a result in chunks if it is long enough to waste part of a region.
            call.chargeUnforeseen(call.rules().footprint(result.length) - result.length);
        }
        Accumulator narrow = ended.narrowForm();
        if (narrow != null && (given.waits() || isAwaited(round.number))) {
            call.recordAs(result, narrow);
        }
        finish(ended, result, call);
        return result;
    }

    private void finish(FinishedRounds.Round ended, byte[] result, Context context) {
        OpenRound round = open.remove(ended.number);
        openBytes -= round == null ? 0 : round.bytes();
        finished.add(ended);
        context.roundEnded(ended.number, round == null ? new Latecomers() : round.latecomers);
        if (hasArrivals()) {
            context.roundBegan();
        }
        release(ended.number, result, context);
        forgetOldest(context);
    }

    @Override
    public boolean hasArrivals() {
        return !open.isEmpty();
    }

    private void forgetOldest(Context context) {
        finished.forgetOldest(context.freeBytesWithinQuota(), context.rules());
        for (long skipped : awaitedBelow(finished.forgottenBelow())) {
            if (isOver(skipped)) {
                release(skipped, tooOld(skipped).result(), context);
            }
        }
    }

    @Override
    byte @Nullable [] resultOf(long round) {
        FinishedRounds.Round ended = finished.get(round);
        if (ended != null) {
            return ended.result();
        }
        if (isOver(round)) {
            throw tooOld(round);
        }
        requireNotAborted();
        return null;
    }

    private Refusal tooOld(long round) {
        return new Refusal(
                Status.FAILED,
                "round " + round + " is too old: totals below round " + finished.forgottenBelow() + " are not kept");
    }

    private void requireNotAborted() {
        if (abortMessage != null) {
            throw new Refusal(Status.ABORTED, abortMessage);
        }
    }

    private int abort(Arguments arguments, Context context) {
        String reason = readReason(arguments);
        if (abortMessage == null) {
            abortMessage = "the allreduce was aborted" + reason;
        }
        openBytes = 0;
        open.clear();
        return abortWaiters(abortMessage, context);
    }

    /** Of the first unfinished round. */
    private Map<String, Object> status() {
        if (open.isEmpty()) {
            return Map.of("round", finished.next(), "parties", 0, "waiting", 0, "missing", List.of());
        }
        OpenRound round = open.firstEntry().getValue();
        List<Integer> missing = round.missing().limit(MAX_LISTED).boxed().toList();
        return Map.of(
                "round", round.number, "parties", round.terms.parties(), "waiting", round.count(), "missing", missing);
    }

    @Override
    public Saved save() {
        RoundsSnapshot snapshot = new RoundsSnapshot(finished, openBytes + waiterBytes());
        ByteWriter progress = new ByteWriter().varint(finished.forgottenBelow());
        snapshot.records().add(RoundsSnapshot.PROGRESS, progress.text(abortMessage == null ? "" : abortMessage));
        finished.save(snapshot);
        saveWaiters(snapshot.records(), RoundsSnapshot.WAITER);
        for (OpenRound round : open.values()) {
            round.save(snapshot);
            snapshot.addLongs(
                    RoundsSnapshot.FINGERPRINTS,
                    round.number,
                    round.fingerprints().clone());
        }
        return snapshot;
    }

    @Override
    public void restore(ByteReader part) {
        if (part.peek() == RoundsSnapshot.PIECE || part.peek() == RoundsSnapshot.VALUE_PIECE) {
            restoreOpen(part.u8(), part);
            return;
        } else if (part.peek() == RoundsSnapshot.TOTAL_PIECE) {
            part.skip(1);
            finished.restorePiece(part);
            return;
        }
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case RoundsSnapshot.PROGRESS -> {
                    finished.restoreForgottenBelow(part.varint());
                    String aborted = part.text();
                    abortMessage = aborted.isEmpty() ? null : aborted;
                }
                case RoundsSnapshot.WAITER -> restoreWaiter(part);
                case RoundsSnapshot.GATHER,
                        RoundsSnapshot.VALUE,
                        RoundsSnapshot.CARRIES,
                        RoundsSnapshot.CARRIES_IN_FORMAT_5,
                        RoundsSnapshot.FINGERPRINTS -> restoreOpen(tag, part);
                default -> finished.restore(tag, part);
            }
        });
    }

    @Override
    public ToLongFunction<ByteReader> partWeigher() {
        SavedSums sizes = new SavedSums();
        Set<Long> begun = new HashSet<>();
        return part -> {
            if (part.u8() != RoundsSnapshot.PIECE) {
                return 0;
            }
            return begun.add(part.varint())
                    ? sizes.weighFirstPiece(OpenSum.skipHeader(part))
                    : sizes.weighLaterPiece(part);
        };
    }

    private void restoreOpen(int tag, ByteReader in) {
        long number = in.varint();
        OpenRound round = open.get(number);
        if (round == null) {
            round = tag == RoundsSnapshot.GATHER ? OpenGather.read(number, in) : OpenSum.readFirstPiece(number, in);
            open.put(number, round);
        } else {
            openBytes -= round.bytes();
            switch (tag) {
                case RoundsSnapshot.PIECE -> ((OpenSum) round).readLaterPiece(in);
                case RoundsSnapshot.CARRIES -> ((OpenSum) round).readCarries(in);
                case RoundsSnapshot.CARRIES_IN_FORMAT_5 -> ((OpenSum) round).restoreCarries(Carries.readDense(in));
                case RoundsSnapshot.VALUE_PIECE -> ((OpenGather) round).readValuePiece(in);
                case RoundsSnapshot.VALUE -> ((OpenGather) round).readValue(in);
                default -> round.restoreFingerprints(RoundsSnapshot.readLongs(in));
            }
        }
        openBytes += round.bytes();
    }

    @Override
    public int tableBytes() {
        return 1024;
    }

    @Override
    public long bytes() {
        return 200 + (abortMessage == null ? 0 : abortMessage.length()) + openBytes + finished.bytes() + waiterBytes();
    }
}
