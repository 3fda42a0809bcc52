package io.muster.ext.deployed;

import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.values.Footprint;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import io.muster.protocol.ValueWalk;
import io.muster.protocol.Values;
import io.muster.state.core.Bytes;
import io.muster.state.core.Room;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An object of a deployed type: its fields as bytes, and the calls that have yet to end. It runs no deployed code. Every
 * call waits here until a {@link UserOutcome} in the log says how it ended.
 */
public final class UserObject implements LiveObject, LiveObject.Deferring {
    private static final long MAX_QUEUED_BYTES = 256 << 20;
    private static final int BYTES_PER_CALL = 200;
    private static final int PART_BYTES = 256 << 10;
    private static final int HEAD = 0;
    private static final int CALL = 1;
    private static final int WAITED = 2;

    private static final Bytes DELETE =
            new Bytes(new ByteWriter().text("delete").toArray());

    private record Queued(long number, Bytes request, boolean overdue) {}

    private final String typeName;
    private byte[] state = Program.BLANK;
    /** How many outcomes have been applied. */
    private long revision;
    /** The calls up to this number have been tried on this state, by the code with this stamp, and must wait. */
    private long triedThrough = -1;

    private long triedWith;

    /** The calls up to this number have waited, though perhaps on an earlier state. */
    private long waitedThrough = -1;

    private @Nullable Calls calls;

    /** Since the last outcome. Like the rest of what {@code OldOutcome} goes by, it is not replicated. */
    private boolean hasWithdrawn;

    /** Apart, because most objects have none. */
    private static final class Calls {
        final TreeMap<Long, Bytes> requests = new TreeMap<>();
        final Map<Bytes, NavigableSet<Long>> alike = new HashMap<>();
        /** Those whose wait limit passed before they were tried. */
        final NavigableSet<Long> overdue = new TreeSet<>();

        /** Not replicated. Those of the old outcomes in a row whose numbers fitted no calls. */
        final List<UserOutcome.Ending> unmatchedEndings = new ArrayList<>(0);

        long bytes;
        long heapBytes;
    }

    UserObject(String typeName) {
        this.typeName = typeName;
    }

    @Override
    public ObjectType type() {
        return new DeclaredType(typeName, () -> new UserObject(typeName), Map.of());
    }

    public String typeName() {
        return typeName;
    }

    public byte[] state() {
        return state;
    }

    public long revision() {
        return revision;
    }

    @Override
    public boolean isBlank() {
        return state.length == 0 && calls == null;
    }

    public long triedThrough(UserType code) {
        return triedWith == code.stamp() ? triedThrough : -1;
    }

    /** A waiter that earlier code has tried can be withdrawn while this code is trying it. */
    public boolean mayHaveLostUntriedCall(UserType code) {
        return hasWithdrawn && triedWith != code.stamp();
    }

    boolean hasWaitedUnderOtherCode(long call, UserType code) {
        return triedWith != code.stamp() && call <= triedThrough;
    }

    public long lastCall() {
        return calls == null ? -1 : calls.requests.lastKey();
    }

    /** The calls' numbers, in sets that have the same method and arguments. */
    Collection<NavigableSet<Long>> alikeCalls() {
        return calls == null ? List.of() : calls.alike.values();
    }

    public NavigableSet<Long> numbers() {
        return calls().requests.navigableKeySet();
    }

    public List<UserOutcome.Ending> unmatchedEndings() {
        return calls().unmatchedEndings;
    }

    public boolean has(long number) {
        return calls != null && calls.requests.containsKey(number);
    }

    /** A call's method as text, and then its arguments. */
    public byte[] request(long number) {
        return Objects.requireNonNull(calls().requests.get(number)).array();
    }

    @Override
    public void apply(Invocation call) {
        if (call.method().equals("delete")) {
            if (call.rules().deletesAfterDueWaiters() && !call.isStaged() && hasDueWaiters()) {
                add(call.park(), DELETE.array());
            } else {
                call.complete(Values.result(hasAnything()));
                delete(call);
            }
            return;
        }
        ByteReader arguments = call.arguments();
        if (ValueWalk.unpackedSize(arguments) > Limits.MODEST_PAYLOAD_BYTES) {
            throw new Refusal(Status.TOO_LARGE, "a call of a deployed type takes 16 MiB at most");
        }
        if (calls != null && calls.bytes + arguments.remaining() > MAX_QUEUED_BYTES) {
            throw new Refusal(
                    Status.TOO_LARGE, "the calls that wait on this object take " + MAX_QUEUED_BYTES + " bytes");
        }
        if (arguments.remaining() > Room.SLIGHT_BYTES) {
            call.reserve(arguments.remaining());
        }
        ByteWriter request = new ByteWriter().text(call.method());
        add(call.park(), request.raw(arguments).toArray());
    }

    /** Leaves a new object, with the calls that have yet to be tried. No outcome that is on its way fits that. */
    private void delete(Context call) {
        List<Long> waiters = calls == null ? List.of() : List.copyOf(numbers().headSet(lastWaiter(), true));
        state = Program.BLANK;
        revision++;
        byte[] deleted = Status.DELETED.result("the object was deleted");
        waiters.forEach(waiter -> end(waiter, deleted, call));
    }

    private boolean hasAnything() {
        return state.length > 0 || (calls != null && calls.requests.firstKey() <= lastWaiter());
    }

    @Override
    public boolean hasDueWaiters() {
        Long next = calls == null ? null : calls.requests.higherKey(triedThrough);
        return next != null && next <= waitedThrough;
    }

    /** The number of the first delete that waits for them, or {@link Long#MAX_VALUE}. No call after it may run yet. */
    long firstDelete() {
        NavigableSet<Long> deletes = calls == null ? null : calls.alike.get(DELETE);
        return deletes == null ? Long.MAX_VALUE : deletes.first();
    }

    @Override
    public boolean hasUntriedCalls() {
        return lastCall() > lastWaiter();
    }

    private long lastWaiter() {
        return Math.max(waitedThrough, triedThrough);
    }

    /** Before the outcome is applied. Calls are tried in order, so any that is left below one that ran has waited. */
    void noteWaiters(UserOutcome outcome) {
        waitedThrough = outcome.endings().stream()
                .filter(UserOutcome.Ending::checkable)
                .mapToLong(UserOutcome.Ending::call)
                .reduce(lastWaiter(), Math::max);
    }

    @Override
    public boolean isKnownToWait(long waiter) {
        return waiter <= triedThrough;
    }

    /** A wait limit ends only a call that is known to wait. */
    @Override
    public boolean withdraw(long waiter, Context context) {
        if (!isKnownToWait(waiter)) {
            calls().overdue.add(waiter);
            return false;
        }
        remove(waiter);
        hasWithdrawn = true;
        return true;
    }

    public void apply(UserOutcome outcome, Context context) {
        revision = outcome.revision() + 1;
        state = Objects.requireNonNullElse(outcome.state(), state);
        triedThrough = outcome.triedThrough();
        triedWith = outcome.stamp();
        hasWithdrawn = false;
        outcome.endings().forEach(ending -> end(ending.call(), ending.result(), context));
        while (calls != null && !calls.overdue.isEmpty() && calls.overdue.first() <= triedThrough) {
            end(calls.overdue.first(), Status.WAIT_LIMIT.result("the wait limit passed"), context);
        }
        while (firstDelete() != Long.MAX_VALUE && !hasDueWaiters()) {
            end(firstDelete(), Values.result(hasAnything()), context);
            delete(context);
        }
    }

    @Override
    public void forgetCalls() {
        calls = null;
    }

    @Override
    public Saved save() {
        ByteWriter fields = new ByteWriter()
                .u8(HEAD)
                .blob(state)
                .varint(revision)
                .signed(triedThrough)
                .i64(triedWith);
        byte[] head = (waitedThrough > triedThrough ? fields.u8(WAITED).varint(waitedThrough) : fields).toArray();
        Deque<Queued> queued = new ArrayDeque<>(0);
        if (calls != null) {
            calls.requests.forEach((number, request) ->
                    queued.add(new Queued(number, request, calls().overdue.contains(number))));
        }
        int total = queued.size();
        return out -> {
            if (queued.size() == total) {
                out.raw(head);
            }
            for (int end = out.size() + PART_BYTES; !queued.isEmpty() && out.size() < end; ) {
                Queued call = queued.remove();
                out.u8(CALL).varint(call.number).blob(call.request.array()).bool(call.overdue);
            }
            return !queued.isEmpty();
        };
    }

    @Override
    public void restore(ByteReader part) {
        while (part.hasMore()) {
            int kind = part.upTo(WAITED);
            if (kind == WAITED) {
                waitedThrough = part.varint();
            } else if (kind == HEAD) {
                state = part.blob();
                revision = part.varint();
                triedThrough = part.signed();
                triedWith = part.i64();
            } else {
                long number = part.varint();
                add(number, part.blob());
                if (part.bool()) {
                    calls().overdue.add(number);
                }
            }
        }
    }

    @Override
    public long bytes() {
        return 64 + Footprint.ofArray(state.length) + (calls == null ? 0 : calls.heapBytes);
    }

    private void end(long number, byte[] result, Context context) {
        remove(number);
        context.wake(number, result);
    }

    private void add(long number, byte[] bytes) {
        if (calls == null) {
            calls = new Calls();
        }
        Bytes request = new Bytes(bytes);
        calls.requests.put(number, request);
        calls.alike.computeIfAbsent(request, _ -> new TreeSet<>()).add(number);
        calls.bytes += BYTES_PER_CALL + bytes.length;
        calls.heapBytes += BYTES_PER_CALL + Footprint.ofArray(bytes.length);
    }

    private void remove(long number) {
        Calls all = calls();
        Bytes request = Objects.requireNonNull(all.requests.remove(number));
        all.alike.computeIfPresent(
                request, (_, numbers) -> numbers.remove(number) && numbers.isEmpty() ? null : numbers);
        all.overdue.remove(number);
        all.bytes -= BYTES_PER_CALL + request.array().length;
        all.heapBytes -= BYTES_PER_CALL + Footprint.ofArray(request.array().length);
        if (all.requests.isEmpty()) {
            calls = null;
        }
    }

    private Calls calls() {
        return Objects.requireNonNull(calls);
    }
}
