package io.muster.client.engine;

import static io.muster.client.engine.Time.NEVER;
import static io.muster.client.engine.Time.SECONDS;

import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sees that a client which closes keeps nothing from others, or else says what it may have kept. */
final class Closing {
    /** By a withdrawal, its own included. */
    private static final int ATTEMPTS_BOUND = 256;

    /** Enough for a failover. What a named client's call has taken is kept for its rerun. */
    private static final long WITHDRAWAL_LIMIT = 2 * SECONDS;

    private final Calls calls;
    private final AbandonedWaits abandoned;
    private final long deadline;

    /** Named calls whose callers gave up or found no room, and which may still wait in their objects. */
    private final Map<Object, List<Call>> leftWaiting = new LinkedHashMap<>();

    /** Named calls that were given up while a lease that this client may have taken was being confirmed. */
    private final Map<Object, Call> unconfirmed = new LinkedHashMap<>();

    /** Each {@code reacquire} that was withdrawn, which may have been granted first, and the place of its named call. */
    private final Map<Call, Object> questions = new LinkedHashMap<>();

    /** By object, why an unnamed take or acquire that has ended may have taken something that no caller got. */
    private final Map<String, String> lost = new LinkedHashMap<>();

    private final Set<Call> givingBack = new HashSet<>();
    private final List<String> leftovers = new ArrayList<>();
    private final List<Object> items = new ArrayList<>();
    private long beganAt = NEVER;
    private boolean mayLoseSomething;

    Closing(Calls calls, AbandonedWaits abandoned, long deadline) {
        this.calls = calls;
        this.abandoned = abandoned;
        this.deadline = deadline;
    }

    boolean hasBegun() {
        return beganAt != NEVER;
    }

    /** When to stop trying. What an unnamed call has taken is lost then, so that gets as long as any call. */
    long limit() {
        return hasBegun() ? beganAt + Math.max(WITHDRAWAL_LIMIT, mayLoseSomething ? deadline : 0) : NEVER;
    }

    /** A call that is being confirmed may hold a lease, and its question may take another. */
    void gaveUp(Call call) {
        if (call.isNamed() && call.mayTake()) {
            if (call.confirmation == null) {
                leave(call);
            } else {
                unconfirmed.put(call.place(), call);
            }
        }
        if (call.confirmation != null && call.confirmation.question.mayTake()) {
            questions.put(call.confirmation.question, call.place());
        }
    }

    /** An earlier try is kept too, unless this one's withdrawal will bind it. */
    private void leave(Call call) {
        List<Call> tries = leftWaiting.computeIfAbsent(call.place(), place -> new ArrayList<>(1));
        tries.removeIf(
                earlier -> Integer.compareUnsigned((int) (call.attempt() - earlier.attempt()), ATTEMPTS_BOUND) < 0);
        tries.add(call);
    }

    /** A first copy that finds a record has taken nothing. Any other that went unanswered may have, as may a question. */
    void asking(Call call, Call question) {
        question.mayFollowOwnGrant = call.isNamed()
                && ((call.retry && !call.wasQuestioned)
                        || leftWaiting.containsKey(call.place())
                        || unconfirmed.containsKey(call.place()));
        call.wasQuestioned = true;
    }

    void reacquireEnded(Call call, Call question, Status status) {
        if (status == Status.WAIT_LIMIT && question.mayFollowOwnGrant) {
            leftWaiting.remove(call.place());
            unconfirmed.put(call.place(), call);
        } else {
            accountedFor(call);
        }
    }

    /** Whatever its earlier copies took is its caller's, or is known not to be held. */
    void accountedFor(Call call) {
        if (!(leftWaiting.isEmpty() && unconfirmed.isEmpty() && questions.isEmpty())) {
            leftWaiting.remove(call.place());
            unconfirmed.remove(call.place());
            questions.values().removeIf(call.place()::equals);
        }
    }

    boolean isWithdrawingQuestionOf(Call call) {
        return questions.entrySet().stream()
                .anyMatch(asked ->
                        asked.getKey().result == null && asked.getValue().equals(call.place()));
    }

    /** Ends every call but those that could yet take something, which are withdrawn. */
    void begin(long now) {
        beganAt = now;
        List<Call> left = new ArrayList<>(calls.all());
        leftWaiting.values().stream()
                .flatMap(List::stream)
                .filter(call -> call.stage == Call.Stage.OVER)
                .forEach(left::add);
        // The last goes first, or its turn for a semaphore's permits could come as those before it leave.
        left.sort(Comparator.comparingLong(call -> -call.requestId));
        for (Call call : left) {
            if (call.stage == Call.Stage.OVER) {
                calls.add(call);
            }
            if (call.mayTake()) {
                mayLoseSomething |= !call.isNamed();
                calls.withdraw(call);
            } else {
                calls.remove(call);
            }
        }
        giveBack();
    }

    /** Returns what came for callers that had given up. */
    void giveBack() {
        if (hasBegun()) {
            abandoned.takeServed().forEach(this::giveBack);
        }
    }

    private void giveBack(Call wait) {
        String object = wait.payload.current().object;
        Object taken = Objects.requireNonNull(wait.result).value();
        if (wait.isDeployedWait()) {
            leftovers.add(wait.payload.describe() + " changed its object after its caller gave up");
            if (taken != null) {
                items.add(taken);
            }
            return;
        }
        EncodedOperation undoing = wait.effect() == MethodEffect.ACQUIRE
                ? Operations.of("semaphore", object, "release", taken)
                : Operations.of("queue", object, "put", taken);
        Call call = Call.ofClient(Call.Identity.GENERATED, Request.Kind.CHANGE, undoing);
        mayLoseSomething = true;
        givingBack.add(call);
        calls.add(call);
    }

    void answered(Call call, Result result) {
        Status status = result.status();
        if (call.isNamed() && call.request != null && result.settles(call)) {
            accountedFor(call);
        }
        if (call.withdrawing
                && ((status == Status.WAIT_LIMIT && !call.mayFollowOwnGrant) || status == Status.DELETED)
                && questions.containsKey(call)) {
            unconfirmed.remove(questions.get(call));
            leftWaiting.remove(questions.get(call));
        }
        if (status == Status.DROPPED || status == Status.NO_NAMESPACE) {
            givingBack.remove(call);
        } else if (call.request == null && givingBack.remove(call)) {
            if (status != Status.OK) {
                notGivenBack(call, result.message());
            }
        } else if (call.isNamed()) {
            namedCallAnswered(call, result);
        } else if (status == Status.OK && !lost.isEmpty() && call.effect() == MethodEffect.DELETE) {
            lost.remove(call.payload.current().object);
        } else if (leavesDoubt(call, result) && call.takes() && !questions.containsKey(call)) {
            lost.put(
                    call.payload.current().object,
                    call.payload.describe() + " may have taken something that no caller got (" + result.message()
                            + ")");
        }
    }

    /** What the closer must be told, once nothing more will be sent. */
    @Nullable
    MusterException failure(String why) {
        leftovers.addAll(lost.values());
        unconfirmed.values().forEach(this::keptForRerun);
        for (Call question : questions.keySet()) {
            if (question.result != null && question.result.status() == Status.OK) {
                keptForRerun(question);
            }
        }
        for (Call call : calls.all()) {
            if (givingBack.contains(call)) {
                notGivenBack(call, why);
            } else if (call.mayTake()) {
                notWithdrawn(call, why);
            }
        }
        return leftovers.isEmpty()
                ? null
                : new OutcomeUnknownException(
                        Status.NO_ANSWER, "the client is closed, but " + String.join("; ", leftovers), items);
    }

    /** What a named call took is in its record, where another run may have found it already. */
    private void namedCallAnswered(Call call, Result result) {
        if (!call.withdrawing && result.status() == Status.NO_ROOM && call.mayTake()) {
            leave(call); // That is not recorded, so another copy may yet find room.
        } else if (call.kind == Request.Kind.CHECKPOINT && result.status() == Status.OK) {
            // No copy gets past the checkpoint's fence.
            leftWaiting
                    .values()
                    .removeIf(tries -> tries.stream()
                            .anyMatch(left -> left.foundNoRoom && left.identity == Call.Identity.PROGRAM_ORDER));
        }
        if (!call.withdrawing
                || (call.request == null && !call.payload.current().takesOrPolls())) {
            return;
        }
        boolean isServed = result.status() == Status.OK || result.status() == Status.CONFIRM;
        if (call.request == null && isServed && !call.tookNothing(result)) {
            keptForRerun(call);
        } else if (leavesDoubt(call, result) && !stillHasNoRoom(call, result)) {
            notWithdrawn(call, result.message());
        }
    }

    /** Its withdrawal then shows that no copy has run. */
    private static boolean stillHasNoRoom(Call call, Result result) {
        return call.foundNoRoom && result.status() == Status.NO_ROOM;
    }

    private static boolean leavesDoubt(Call call, Result result) {
        return result.status().outcome() == Status.Outcome.UNKNOWN || (result.mayBeRelays() && call.retry);
    }

    private void keptForRerun(Call call) {
        leftovers.add(call.payload.describe() + " was served but not handed to its caller, "
                + "and only a rerun under this name gets what it took");
    }

    private void notGivenBack(Call call, String why) {
        leftovers.add("what it took for a caller that had given up may be lost, as " + call.payload.describe()
                + " failed (" + why + ")");
        if (!call.effect().actsOnLease()) {
            items.addAll(Operations.argumentsOf(call.payload.current().bytes()));
        }
    }

    private void notWithdrawn(Call call, String why) {
        leftovers.add(call.payload.describe() + " could not be withdrawn, and may take or have taken something (" + why
                + ")");
    }
}
