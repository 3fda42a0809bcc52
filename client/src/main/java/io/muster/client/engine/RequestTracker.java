package io.muster.client.engine;

import static io.muster.client.engine.Time.NEVER;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.client.engine.Call.Identity;
import io.muster.client.engine.Request.Kind;
import io.muster.protocol.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Ties requests to calls: which call a request makes or resumes, and what its caller is told when it ends. */
final class RequestTracker {
    static final Duration USUAL_DEADLINE = Duration.ofSeconds(30);

    final ProgramOrder program;
    final Closing closing;
    private final long defaultDeadline;
    private final Calls calls;
    private final AbandonedWaits abandoned;
    private final DeployedKinds kinds = new DeployedKinds();
    private final Deque<Call> failing = new ArrayDeque<>(0);
    private List<Request<?>> finished = List.of();

    /** Whether a caller has been left without the outcome of a call that it may repeat to find out. */
    private boolean leftInDoubt;

    /** A dropped namespace hides how far a chain got in other runs, so no later position can be trusted in the groups that still serve it. */
    boolean isDropped;

    RequestTracker(Settings settings, Calls calls) {
        program = new ProgramOrder(settings.clientName());
        defaultDeadline = Time.nanos(Objects.requireNonNullElse(settings.deadline(), USUAL_DEADLINE));
        this.calls = calls;
        abandoned = new AbandonedWaits(calls);
        closing = new Closing(calls, abandoned, defaultDeadline);
    }

    void begin(Request<?> request, long now) {
        if (request.failure != null) {
            finish(request, null, request.failure);
            return;
        }
        try {
            attach(request, now);
        } catch (DidNotHappenException | IllegalStateException e) {
            finish(request, null, e);
        }
    }

    /** What a request to a client that has ended is told. It may be the repeat of a call that did happen. */
    MusterException refusalOf(Request<?> request, Result why) {
        boolean mayRepeat = program.isNamed() || request.isResumable() || kinds.mayRepeatWait(request);
        return leftInDoubt && request.kind != Kind.READY && mayRepeat
                ? new OutcomeUnknownException(
                        why.status(), why.message() + ", and an earlier copy of this call may have got through")
                : new DidNotHappenException(why.status(), why.message());
    }

    void answered(Call call, Result result, long now) {
        call.metOldRefusal = result.isOldRefusal();
        if (result.status() == Status.ELSEWHERE && call.asStep != null) {
            program.straySteps.wasFirstBegunAt(call.asStep, Long.parseUnsignedLong(result.message()));
            calls.sendAgainAfter(call, 0, now); // That copy never reached its group.
        } else if (call.withdrawing) {
            withdrawalAnswered(call, result);
        } else if (call.resumed && result.status() == Status.WITHDRAWN) { // Its old limit had passed.
            call.extendsLimit = false;
            answered(call, new Result(Status.WAIT_LIMIT, null, result.message()), now);
        } else if (call.isNamed() && mustAskAgain(call, result)) {
            if (result.status() == Status.WITHDRAWN) {
                call.endAttempt();
            }
            calls.hold(call);
            calls.release(call);
        } else if (call.precedes != null && call.request != null) {
            kindAnswered(call, call.request, result, now);
        } else if (call.fence != null && call.request != null) {
            fenceAnswered(call, call.fence, call.request, result);
        } else if (call.confirmation != null) {
            confirmed(call.confirmation, result);
        } else if (result.status() == Status.CONFLICT && call.identity == Identity.GENERATED && !call.restarted) {
            restart(call); // A clone of this process has used the number.
        } else if (call.resumed && !call.rejoined && call.request != null && call.tookNothing(result)) {
            restart(call); // The answer may be from before this request.
        } else if (result.status() == Status.WAIT_LIMIT && call.request != null && waitsOn(call, call.request, now)) {
            waitAgain(call, call.request, result);
        } else if (call.request != null && Confirmation.isNeeded(call, result)) {
            Confirmation confirmation = new Confirmation(call, result, program);
            call.confirmation = confirmation.question.confirmation = confirmation;
            closing.asking(call, confirmation.question);
            calls.hold(call);
            calls.add(confirmation.question);
        } else {
            settle(call, result);
        }
    }

    /** Stops waiting for the request's answer, and says whether it still was. */
    boolean withdraw(Request<?> request) {
        Call call = request.call;
        if (call == null) {
            return false;
        }
        request.detachFrom(call);
        call.payload.giveBack();
        boolean resumable = call.identity == Identity.GENERATED && request.isResumable();
        leftInDoubt |= resumable || call.isNamed();
        closing.gaveUp(call);
        Confirmation confirmation = call.confirmation;
        if (confirmation != null) {
            call.confirmation = confirmation.question.confirmation = null;
            discard(confirmation.question);
            if (resumable) {
                settle(call, confirmation.old);
            }
        }
        if (resumable && call.mayHaveHappened()) {
            abandoned.add(call);
            kinds.gaveUp(call);
        } else if (!call.withdrawing) { // A withdrawal outlives its caller's deadline, since closing needs its answer.
            abandoned.parties.ended(call, null);
            end(call, null);
        }
        return true;
    }

    /** Fails a request whose deadline has passed. */
    void expire(Request<?> request, String why) {
        Call call = request.call;
        if (call != null && call.heldUntil != NEVER) {
            withdraw(request);
            finish(request, null, Parties.refusalOf(call));
        } else {
            fail(request, why);
        }
    }

    /** An earlier run of a named client may have made a call that this run never sent. */
    void fail(Request<?> request, String why) {
        Call call = request.call;
        if (call == null) {
            return;
        }
        Payload asked = Objects.requireNonNullElse(call.precedes, call.payload);
        String what = call.kind == Kind.READY ? "connecting" : call.fence != null ? "a checkpoint" : asked.describe();
        boolean mayHaveHappened = call.precedes == null
                && (call.isNamed() || call.fence != null || call.mayHaveHappened() || abandoned.repeatsArrival(call));
        RuntimeException failure = mayHaveHappened
                ? new OutcomeUnknownException(Status.NO_ANSWER, "the outcome of " + what + " is unknown: " + why)
                : new DidNotHappenException(Status.NOT_SENT, what + " did not happen: " + why);
        withdraw(request);
        finish(request, null, failure);
    }

    /** Ends every call but those that could yet take something, which are withdrawn, and gives back what nobody collected. */
    void close(long now) {
        for (Call call : calls.all()) {
            if (call.request != null && (call.confirmation != null || !call.mayTake())) {
                fail(call.request, "the client was closed");
            }
        }
        closing.begin(now);
    }

    void failAll(String why) {
        for (Call call : calls.all()) {
            if (call.request != null) {
                fail(call.request, why);
            }
        }
    }

    void refuseAll(Status status, String message) {
        boolean inDoubt = leftInDoubt;
        for (Call call : calls.all()) {
            Request<?> request = call.request;
            if (request != null) {
                withdraw(request);
                finish(request, null, new DidNotHappenException(status, message));
            }
        }
        leftInDoubt = inDoubt;
    }

    List<Request<?>> takeFinished() {
        List<Request<?>> taken = finished;
        finished = List.of();
        return taken;
    }

    /**
     * Another run may have withdrawn the call as it closed. And an earlier copy's {@code reacquire} must have ended before
     * the next begins, or it could take the lease again after the caller has released it.
     */
    private boolean mustAskAgain(Call call, Result result) {
        return result.status() == Status.WITHDRAWN
                || (result.status() == Status.CONFIRM && closing.isWithdrawingQuestionOf(call));
    }

    /** The result may be the call's own, if that came first. A named call's withdrawal does not bind a rerun. */
    private void withdrawalAnswered(Call call, Result result) {
        call.inDoubt |= call.isNamed() && result.status() == Status.WITHDRAWN;
        if (call.request != null && Confirmation.isNeeded(call, result)) {
            fail(call.request, "the client was closed"); // Its caller gets no lease, so closing must see to that.
        }
        if (call.stage == Call.Stage.OVER) {
            closing.answered(call, result);
        } else {
            settle(call, result);
        }
        closing.giveBack();
    }

    /** Nobody wants this call of a generated id any more, so it must not be left waiting in its object. */
    private void discard(Call call) {
        if (call.mayHaveHappened() && (call.effect() == MethodEffect.WATCH || call.mayTake())) {
            calls.withdraw(call);
        } else {
            calls.remove(call);
        }
    }

    private void confirmed(Confirmation confirmation, Result answer) {
        endQuestion(confirmation);
        Call call = confirmation.call;
        Request<?> request = call.request;
        Result result = confirmation.verdict(answer);
        if (result == null) {
            restart(call);
        } else if (request != null && confirmation.leavesLeaseInDoubt(answer)) {
            withdraw(request); // As at a deadline, the lease is kept for the caller's repeat, or for closing.
            if (!call.isNamed()) {
                settle(call, confirmation.old);
            }
            finish(request, null, new OutcomeUnknownException(result.status(), result.message()));
        } else {
            if (call.isNamed() && call.effect() == MethodEffect.ACQUIRE) {
                closing.reacquireEnded(call, confirmation.question, answer.status());
            }
            settle(call, result);
            calls.release(call);
        }
    }

    /** Any other refusal of the question is left for the call itself to meet. */
    private void kindAnswered(Call question, Request<?> request, Result answer, long now) {
        if (answer.status() == Status.NO_SUCH_METHOD) {
            settle(question, answer);
            return;
        }
        request.detachFrom(question);
        calls.remove(question);
        kinds.answered(request, answer);
        makeOrResume(request, Identity.GENERATED, now);
    }

    private void fenceAnswered(Call call, Fence fence, Request<?> request, Result answer) {
        Result refusal = fence.refusalIn(answer);
        if (refusal != null) {
            settle(call, refusal);
            return;
        }
        request.detachFrom(call);
        calls.remove(call);
        try {
            join(request, launch(fence.isUp() ? program.saveBehind(fence, request) : fence.nextCall(), request));
        } catch (DidNotHappenException e) { // Its state is too large.
            finish(request, null, e);
        }
    }

    /** Whether the limit that ended the call was an earlier request's or run's, and this one can wait afresh. */
    private static boolean waitsOn(Call call, Request<?> request, long now) {
        boolean mayBeOldLimit = call.resumed && (!call.extendsLimit || call.mayEndEarly);
        return call.identity == Identity.GENERATED
                ? request.waitLimitAt == NEVER || (mayBeOldLimit && now < request.waitLimitAt)
                : call.identity == Identity.PROGRAM_ORDER && request.waitLimitAt == NEVER;
    }

    /** A named client's call keeps its recorded outcome, so what is left of the request moves on to the next positions. */
    private void waitAgain(Call call, Request<?> request, Result result) {
        if (call.identity == Identity.GENERATED) {
            restart(call);
            return;
        }
        closing.accountedFor(call);
        if (program.goesOnPastLimit(call)) {
            calls.remove(call);
            call.retry = false;
            call.endAttempt();
            launch(call, request);
            return;
        }
        request.detachFrom(call);
        end(call, result);
        program.diverged(call.payload.current().bytes());
        request.payload = call.payload; // It holds the results of a chain so far.
        try {
            join(request, start(request, Identity.PROGRAM_ORDER));
        } catch (DidNotHappenException | IllegalStateException e) {
            finish(request, null, result.failure(call));
        }
    }

    private void endQuestion(Confirmation confirmation) {
        calls.remove(confirmation.question);
        confirmation.call.confirmation = null;
    }

    private void restart(Call call) {
        calls.remove(call);
        releaseFollowers(call);
        call.forgetIdentity();
        call.waitLimitAt = call.request == null ? call.waitLimitAt : call.request.waitLimitAt;
        calls.add(call);
    }

    private void settle(Call call, Result result) {
        closing.answered(call, result);
        if (result.status() == Status.OK && call.payload.advance(result.value())) {
            return;
        }
        Request<?> request = call.request;
        if (request == null) {
            abandoned.answered(call, result);
        } else {
            call.inDoubt |= result.precedesObject() && abandoned.repeatsArrival(call);
            MusterException failure = result.failure(call);
            leftInDoubt |= call.isNamed() && failure instanceof OutcomeUnknownException;
            request.detachFrom(call);
            finish(request, result.value(), failure);
            abandoned.parties.ended(call, result);
            if (failure == null) {
                abandoned.succeeded(call);
            } else {
                call.payload.giveBack(); // A named client's call may be repeated.
            }
            if (failure instanceof OutcomeUnknownException && !call.isNamed()) {
                abandoned.mayCount(call);
            }
        }
        end(call, result);
    }

    private void end(Call call, @Nullable Result result) {
        calls.remove(call);
        call.foundNoRoom = result != null && result.status() == Status.NO_ROOM;
        if (call.kind == Kind.RESUME) {
            program.resumed(result);
        } else if (call.fence != null) {
            program.fenceFailed();
        } else if (call.asStep != null) {
            program.endStep(call.asStep, result != null && result.settles(call));
        } else if (call.identity == Identity.PROGRAM_ORDER) {
            boolean settled = result != null && result.settles(call);
            program.ended(call, settled);
            isDropped |= result != null && result.status() == Status.DROPPED && call.payload instanceof Chain;
            if (!settled) {
                failFollowers(call);
                return;
            }
        }
        releaseFollowers(call);
    }

    private void releaseFollowers(Call call) {
        for (Call follower : call.followers) {
            if (follower.prerequisites.remove(call) && follower.prerequisites.isEmpty()) {
                calls.release(follower);
            }
        }
        call.followers = List.of();
    }

    /** Chains follow each other in a line of any length, so this does not recurse. */
    private void failFollowers(Call call) {
        boolean isFirst = failing.isEmpty();
        failing.add(call);
        while (isFirst && !failing.isEmpty()) {
            Call first = failing.element();
            for (Call follower : first.followers) {
                if (follower.request != null) {
                    fail(follower.request, "it follows " + first.payload.describe() + ", which has no outcome");
                }
            }
            failing.remove();
        }
    }

    private void attach(Request<?> request, long now) {
        Duration limit = request.options.waitLimit();
        request.waitLimitAt = limit == null ? NEVER : now + Time.nanos(limit);
        Identity identity = identityOf(request);
        if (identity == Identity.GENERATED && request.kindIsGuessed && abandoned.include(request.payload)) {
            // A repeat must not be told that it did not happen because its question went unanswered.
            request.kind = Kind.BOUNDED_WAIT;
            request.kindIsGuessed = false;
        } else if (identity == Identity.GENERATED) {
            kinds.correct(request, now);
        }
        if (identity == Identity.GENERATED && request.kindIsGuessed) {
            join(request, launch(DeployedKinds.questionAbout(request, now), request));
        } else {
            makeOrResume(request, identity, now);
        }
        request.deadline = deadlineOf(request, now);
        calls.dueBy(request.deadline);
    }

    private void makeOrResume(Request<?> request, Identity identity, long now) {
        Duration limit = request.options.waitLimit();
        Call resumed = identity == Identity.GENERATED && request.isResumable() ? resume(request, now) : null;
        Call call = resumed == null ? start(request, identity) : resumed;
        join(request, call);
        if (call.payload instanceof SingleOperation && request.mayWait()) {
            // A wait that lapses is made again by its node, with the whole of its limit.
            if (limit != null && (call.resumed || call.isNamed() || call.takes())) {
                calls.enforceLimit(call, request.waitLimitAt);
            }
        } else if (limit != null && call.hadLongerLimit && call.payload instanceof Chain) {
            double waits = request.parts().stream().filter(Request::mayWait).count();
            calls.enforceLimit(call, now + (long) Math.min(waits * Time.nanos(limit), NEVER / 2.0));
        } else if (call.payload instanceof SingleOperation && call.effect() == MethodEffect.DELETE) {
            endAbandonedWaitsBefore(call, now);
        }
        if (identity == Identity.GENERATED && resumed == null) {
            abandoned.parties.begun(call, request, now);
        }
        Result kept = call.result;
        if (kept != null) {
            call.result = null;
            calls.add(call);
            answered(call, kept, now);
        }
    }

    private static void join(Request<?> request, Call call) {
        call.request = request;
        request.call = call;
    }

    /** A copy that came after the delete would wait in a new object, where its result could not be told from an old one. */
    private void endAbandonedWaitsBefore(Call delete, long now) {
        delete.outdates = abandoned.onObjectOf(delete.payload.current());
        for (Call wait : delete.outdates) {
            if (wait.result == null) {
                wait.waitLimitAt = now;
                calls.sendAfresh(wait);
                wait.holdBack(delete);
            }
        }
        if (!delete.prerequisites.isEmpty()) {
            calls.sendAfresh(delete); // So its request id is above theirs.
            calls.hold(delete);
        }
    }

    private @Nullable Call resume(Request<?> request, long now) {
        Call call = abandoned.take(request);
        if (call == null) {
            return null;
        }
        if (call.effect().isRepeatable()) { // Its answer may be on its way from before this request.
            if (call.followers.isEmpty()) { // Or a delete waits for that answer.
                discard(call);
            }
            return null;
        }
        call.resumed = true;
        call.rejoined = false;
        call.resumedAfterRequestId = call.requestId;
        if (call.followers.isEmpty()) { // Or a delete is ending it.
            changeLimit(call, request.waitLimitAt, now);
        }
        return call;
    }

    /**
     * If the old limit has passed, a copy that ends the wait may be on its way. A deployed wait is extended under any limit,
     * to hear whether it still waits.
     */
    private void changeLimit(Call call, long limitAt, long now) {
        call.mayEndEarly |= now >= call.waitLimitAt || call.isDeployedWait();
        if (now >= call.waitLimitAt) {
            call.extendsLimit = false;
        } else if ((limitAt > call.waitLimitAt || call.isDeployedWait()) && call.kind.waits() && call.result == null) {
            call.extendsLimit = true;
            calls.sendAfresh(call);
        }
        call.waitLimitAt = limitAt;
    }

    private Call start(Request<?> request, Identity identity) {
        Call call = switch (request.kind) {
            case CHECKPOINT -> program.checkpoint(request);
            case RESUME -> program.resume(request);
            default -> identity == Identity.PROGRAM_ORDER ? program.number(request) : unplaced(request, identity);
        };
        return launch(call, request);
    }

    private Call unplaced(Request<?> request, Identity identity) {
        if (identity == Identity.GENERATED && request.payload.current().effect == MethodEffect.RELEASE) {
            request.payload = new SingleOperation(program.signed(request.payload.current()));
        }
        Call call = new Call(identity, request);
        call.asStep = identity == Identity.EXPLICIT ? program.beginStep(request) : null;
        return call;
    }

    private Call launch(Call call, Request<?> request) {
        call.extendsLimit = call.identity == Identity.EXPLICIT
                ? leftInDoubt && request.mayWait() // A step's repeat is a new call to this client.
                : call.retry && request.mayWait() && (call.extendsLimit || call.waitLimitAt < request.waitLimitAt);
        call.hadLongerLimit |= call.retry && call.waitLimitAt > request.waitLimitAt;
        call.waitLimitAt = request.waitLimitAt;
        call.inDoubt = false;
        calls.add(call);
        if (!call.prerequisites.isEmpty()) {
            calls.hold(call);
        }
        return call;
    }

    /** The system's objects are outside every namespace, where a named client's records would never be freed. */
    private Identity identityOf(Request<?> request) {
        if (request.identity != null) {
            return request.identity;
        }
        if (request.kind == Kind.UNRECORDED || request.kind == Kind.READY) {
            return Identity.NONE;
        }
        if (request instanceof ChainRequest) {
            program.requireName("a chain");
        }
        if (request.options.isExplicit()) {
            program.requireName("a step key or a sequence number");
            return Identity.EXPLICIT;
        }
        boolean forTask = program.isNamed() && program.isForTask(request);
        if (forTask && request instanceof ChainRequest) {
            throw new IllegalStateException("a task cannot make a chain: write through the task");
        }
        if (program.isNamed() && !request.system && !forTask) {
            return program.stepsAside(request) ? Identity.GENERATED : Identity.PROGRAM_ORDER;
        }
        return request.kind == Kind.READ ? Identity.NONE : Identity.GENERATED;
    }

    private long deadlineOf(Request<?> request, long now) {
        CallOptions options = request.options;
        if (options.deadline() != null) {
            return now + Time.nanos(options.deadline());
        }
        if (options.waitLimit() != null) {
            return now + Time.nanos(options.waitLimit()) + defaultDeadline;
        }
        return request.kind == Kind.WAIT ? NEVER : now + defaultDeadline;
    }

    private void finish(Request<?> request, @Nullable Object value, @Nullable RuntimeException failure) {
        request.value = value;
        request.failure = failure;
        finished = finished.isEmpty() ? new ArrayList<>(2) : finished;
        finished.add(request);
    }
}
