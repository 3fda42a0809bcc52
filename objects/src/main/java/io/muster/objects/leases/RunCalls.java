package io.muster.objects.leases;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.SHRINKS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;
import static io.muster.objects.leases.WorkerSeat.NOT_WAITING;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.WillCalls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The calls of a Python {@code Run}, between its driver and its workers. A call's first outcome is its only one, and a call can be
 * cancelled exactly until a worker takes it. A worker holds one lease for its whole life, whose end gives its calls back.
 *
 * <p>Every method does no harm if it runs twice. {@code objects/README.md} lists them.
 */
public final class RunCalls extends Lessor {
    public static final DeclaredType TYPE = new DeclaredType(LeaseCalls.RUN_CALLS, RunCalls::new, Map.of())
            .withMethodsSince(
                    7,
                    Map.ofEntries(
                            Map.entry("open", SHRINKS),
                            Map.entry("put", GROWS),
                            Map.entry("cancel", SHRINKS),
                            Map.entry("collect", SHRINKS),
                            Map.entry("forget", SHRINKS),
                            Map.entry("reports", READS),
                            Map.entry("waiting", READS),
                            Map.entry("is-taken", READS),
                            Map.entry("status", READS),
                            Map.entry("acquire", UPDATES),
                            Map.entry("renew", SHRINKS),
                            Map.entry("release", SHRINKS),
                            Map.entry(LeaseCalls.LET_GO, SHRINKS),
                            Map.entry(WillCalls.FORFEIT, SHRINKS),
                            Map.entry("next", SHRINKS),
                            Map.entry("finish", GROWS),
                            Map.entry("finish-next", GROWS),
                            Map.entry("look", READS)));

    private static final int MOST_DEATHS = 10;
    private static final int MOST_OUTLASTED = 2;

    /** Workers wait for a driver that is further behind, which bounds the room that outcomes take. */
    private static final int UNCOLLECTED_FOR_EACH_WORKER = 4;

    /** A platform's clock and the group's differ a little. */
    private static final long NEAR_LIMIT_MILLIS = 500;

    private static final long LOOK_FOR_LATE_MILLIS = 250;
    private static final long LONGEST_MILLIS = LeaseCalls.MAX_TERM_MILLIS;
    private static final long LAST_NUMBER = Long.MAX_VALUE / 2;
    private static final int MOST_CALLS_IN_STATUS = 100;

    private static final byte[] NO_TIME = Values.result("no time");
    private static final byte[] NO_REPORTS = Values.result(List.of());
    private static final String SUPERSEDED = "another driver has opened the run";

    private static final int TERMS = LeaseTable.LAST_DELETED + 8;
    private static final int FUNCTION = TERMS + 1;
    private static final int CALL = FUNCTION + 1;
    private static final int SEAT = CALL + 1;
    private static final int REPORT = SEAT + 1;

    private final CallReports reports = new CallReports();
    private final Map<Long, WorkerSeat> seats = new TreeMap<>();

    /** By their parked requests. */
    private final NavigableMap<Long, WorkerSeat> idle = new TreeMap<>();

    /** The leases that the call in hand has ended, until {@link #serve} has dealt with them. */
    private final List<LeaseEntry> ended = new ArrayList<>();

    private CallLine line = new CallLine();
    private long seatsHeapBytes;
    private long driver;
    private long lastPut;
    private long deaths;

    /** The time that workers have had their seats, each up to its {@link WorkerSeat#billedUntil}. */
    private long workerMillis;

    /** 0 if there is none. */
    private long callLimitMillis;

    private boolean duplicates;
    private long lookedForLateAt;

    /** The driver's parked {@code collect}. */
    private long collector = NOT_WAITING;

    /** What a worker says when it asks for calls. With {@code before}, it stands in for one that has overtaken earlier calls. */
    private record Wish(String worker, long millisLeft, boolean isNew, long before) {}

    /** What a worker says of the calls that it holds. It hands back all but {@code kept}. */
    private record Progress(long kept, long batchSize, long millis, Map<Long, byte[]> outcomes) {}

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public int tableBytes() {
        return super.tableBytes() + 640;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        switch (call.method()) {
            case "open" -> open(arguments, call);
            case "put" -> put(ofLatestDriver(arguments), call);
            case "cancel" -> cancel(ofLatestDriver(arguments), call);
            case "collect" -> collect(ofLatestDriver(arguments), call);
            case "forget" -> forget(ofLatestDriver(arguments), call);
            case "reports" -> call.complete(reports.pageAfter(onlyNumber(arguments)));
            case "waiting" -> {
                ofLatestDriver(arguments).end();
                call.complete(line.waiting());
            }
            case "is-taken" -> {
                RunCall found = line.find(onlyNumber(ofLatestDriver(arguments)));
                call.complete(CommonResults.of(found == null || found.mayHaveBegun()));
            }
            case "status" -> {
                arguments.end();
                call.complete(Values.result(status(call.clusterTime())));
            }
            case "acquire" -> acquire(arguments, call);
            case "renew" -> renew(arguments, call);
            case "release" -> release(arguments, call);
            case WillCalls.FORFEIT -> forfeit(arguments, call);
            case LeaseCalls.LET_GO -> letGo(arguments, call);
            case "next" -> next(ofLatestDriver(arguments), call);
            case "finish" -> {
                long lease = ofLatestDriver(arguments).integer("LEASE");
                call.complete(CommonResults.of(finish(lease, readProgress(arguments, call), call)));
            }
            case "finish-next" -> finishAndNext(ofLatestDriver(arguments), call);
            case "look" -> {
                long number = onlyNumber(ofLatestDriver(arguments));
                call.complete(Values.result(Arrays.asList(line.find(number) != null, line.overtakingBy(number))));
            }
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    private Arguments ofLatestDriver(Arguments arguments) {
        if (arguments.integer("DRIVER") != driver) {
            throw new Refusal(Status.ABORTED, SUPERSEDED);
        }
        return arguments;
    }

    private static long onlyNumber(Arguments arguments) {
        long number = arguments.integer("NUMBER");
        arguments.end();
        return number;
    }

    private static List<Long> numbers(Arguments arguments) {
        List<Long> numbers = new ArrayList<>();
        while (arguments.hasMore()) {
            numbers.add(arguments.integer("NUMBER"));
        }
        arguments.end();
        return numbers;
    }

    private void open(Arguments arguments, Invocation call) {
        long successor = arguments.integer("DRIVER", 0, Long.MAX_VALUE);
        long firstKept = arguments.integer("FIRST_KEPT_DRIVER");
        long limit = arguments.integer("CALL_LIMIT_MILLIS", 0, LONGEST_MILLIS);
        boolean wantsDuplicates = arguments.bool("DUPLICATES");
        arguments.end();
        if (successor < driver) {
            throw new Refusal(Status.ABORTED, SUPERSEDED);
        } else if (successor > driver) {
            dismissDriver(call);
            reports.forgetDriversBefore(firstKept);
            if (successor - 1 <= firstKept) { // It carries on no earlier driver's work.
                seats.values().forEach(seat -> seat.billedUntil = call.clusterTime());
                deaths = workerMillis = 0;
            }
            driver = successor;
            callLimitMillis = limit;
            duplicates = wantsDuplicates;
        }
        call.complete(reports.collected);
    }

    private void dismissDriver(Context context) {
        byte[] refusal = Status.ABORTED.result(SUPERSEDED);
        for (WorkerSeat seat : seats.values()) {
            endWait(seat, refusal, context);
            seat.held = List.of();
        }
        endCollecting(refusal, context);
        reports.collected = reports.lastSerial;
        line = new CallLine();
        lastPut = 0;
    }

    /** Text names the function of the calls that follow it, and {@code true} has the next one go alone. */
    private void put(Arguments arguments, Invocation call) {
        record Added(String function, byte[] payload, boolean isAlone) {}
        long first = arguments.integer("FIRST_NUMBER", 1, LAST_NUMBER);
        List<Added> added = new ArrayList<>();
        String function = null;
        long room = 0;
        while (arguments.hasMore()) {
            if (function == null || arguments.at("CALL").peek() == Values.TEXT) {
                function = arguments.text("FUNCTION");
                room += line.knows(function) ? 0 : FunctionPace.heapBytesOf(function);
            }
            boolean isAlone = arguments.at("CALL").peek() == Values.TRUE && arguments.bool("ALONE");
            byte[] payload = arguments.bytes("CALL");
            added.add(new Added(function, payload, isAlone));
            room += RunCall.HEAP_BYTES + withRecord(payload, call);
        }
        arguments.end();
        if (first > lastPut) {
            call.reserveFootprint(room);
            lastPut = first - 1;
            added.forEach(each -> line.add(++lastPut, each.function, each.payload, each.isAlone));
            serve(call);
        }
        call.complete(CommonResults.NULL);
    }

    /** Whoever is woken with these bytes has a copy in the record of its call. */
    private static long withRecord(byte[] bytes, Invocation call) {
        return 2 * call.rules().footprint(bytes.length);
    }

    private void cancel(Arguments arguments, Invocation call) {
        RunCall found = line.find(onlyNumber(arguments));
        boolean isCancelled = found != null && !found.mayHaveBegun();
        if (found != null && isCancelled) {
            endWith("cancelled", found);
            serve(call);
        }
        call.complete(CommonResults.of(isCancelled));
    }

    private void collect(Arguments arguments, Invocation call) {
        long after = reports.notBeforeCollected(onlyNumber(arguments));
        long waiter = NOT_WAITING;
        if (reports.hasAfter(after)) {
            call.complete(reports.pageAfter(after));
        } else {
            waiter = call.park();
        }
        endCollecting(NO_REPORTS, call);
        collector = waiter;
        reports.collected = after;
        duplicateLateCalls(call.now());
        serve(call);
    }

    private void forget(Arguments arguments, Invocation call) {
        long collected = arguments.integer("COLLECTED");
        numbers(arguments).forEach(reports::forget);
        reports.collected = reports.notBeforeCollected(collected);
        serve(call);
        call.complete(CommonResults.NULL);
    }

    private void acquire(Arguments arguments, Invocation call) {
        UUID key = newKey(arguments);
        arguments.integer("N", 1, 1);
        endAfterLostGrant(arguments, call);
        call.reserveFootprint(LeaseTable.HEAP_BYTES_PER_LEASE + (leases.size() == 0 ? super.tableBytes() : 0));
        request(key, 1, call);
    }

    private void next(Arguments arguments, Invocation call) {
        long lease = arguments.integer("LEASE");
        Wish wish = readWish(arguments);
        arguments.end();
        requireLease(lease);
        WorkerSeat known = seats.get(lease);
        if (known == null || known.held.isEmpty()) {
            answerOrPark(lease, wish, call);
        } else { // Its last answer was lost.
            finish(lease, new Progress(0, -1, -1, Map.of()), call);
            call.complete(CommonResults.NULL);
        }
    }

    private void finishAndNext(Arguments arguments, Invocation call) {
        long lease = arguments.integer("LEASE");
        Wish wish = readWish(arguments);
        requireLease(lease);
        Progress progress = readProgress(arguments, call);
        finish(lease, new Progress(0, progress.batchSize, progress.millis, progress.outcomes), call);
        answerOrPark(lease, wish, call);
    }

    private void requireLease(long lease) {
        if (leases.withNumber(lease) == null) {
            throw leaseLost();
        }
    }

    private static Wish readWish(Arguments arguments) {
        return new Wish(
                arguments.text("WORKER"),
                arguments.integer("MILLIS_LEFT", -1, LONGEST_MILLIS),
                arguments.bool("IS_NEW"),
                arguments.integer("BEFORE", 0, Long.MAX_VALUE));
    }

    /** Also takes room for the outcomes. */
    private static Progress readProgress(Arguments arguments, Invocation call) {
        Progress progress = new Progress(
                arguments.integer("KEPT"),
                arguments.integer("BATCH_SIZE", -1, FunctionPace.MOST_IN_BATCH),
                arguments.integer("MILLIS", -1, LONGEST_MILLIS),
                new LinkedHashMap<>());
        while (arguments.hasMore()) {
            progress.outcomes.put(arguments.integer("NUMBER"), arguments.bytes("OUTCOME"));
        }
        arguments.end();
        long length = progress.outcomes.values().stream()
                .mapToLong(outcome -> outcome.length + 16)
                .sum();
        call.reserveFootprint(
                length == 0
                        ? 0
                        : CallReports.HEAP_BYTES_OF_EACH + 2 * call.rules().footprint(length));
        return progress;
    }

    /** Returns whether all the outcomes were the first. One counts even if its worker has been thought dead. */
    private boolean finish(long lease, Progress progress, Context context) {
        heardFrom(lease, context);
        WorkerSeat seat = seats.get(lease);
        List<RunCall> held = seat == null ? List.of() : line.findAll(seat.held);
        if (!held.isEmpty() && progress.batchSize >= 0) {
            held.get(0).function.learnBatchSize(progress.batchSize);
        }
        if (!held.isEmpty() && progress.millis >= 0) {
            held.get(0).function.learnDuration(progress.millis);
        }
        List<Object> accepted = new ArrayList<>();
        for (RunCall made : line.findAll(List.copyOf(progress.outcomes.keySet()))) {
            line.remove(made);
            accepted.add(made.number);
            accepted.add(progress.outcomes.get(made.number));
        }
        if (!accepted.isEmpty()) {
            reports.add(driver, accepted);
        }
        if (seat != null) {
            line.findAll(seat.held).stream()
                    .filter(call -> call.number != progress.kept)
                    .forEach(line::giveBack);
            seat.held = seat.held.contains(progress.kept) ? List.of(progress.kept) : List.of();
            endWait(seat, CommonResults.NULL, context);
        }
        serve(context);
        return accepted.size() == 2 * progress.outcomes.size();
    }

    /** Parking comes first, since it may be refused. */
    private void answerOrPark(long lease, Wish wish, Invocation call) {
        boolean isStandIn = wish.before > 0;
        long waiter = isStandIn || hasCallsToGive() ? NOT_WAITING : call.park();
        WorkerSeat seat = seats.get(lease);
        if (seat == null) {
            seat = keep(new WorkerSeat(lease, wish.worker));
            seat.billedUntil = call.clusterTime();
            call.chargeUnforeseen(WorkerSeat.heapBytesOf(wish.worker));
        }
        heardFrom(lease, call);
        endWait(seat, CommonResults.NULL, call);
        seat.endsAt = wish.millisLeft < 0 ? WorkerSeat.NO_LIMIT : call.now() + wish.millisLeft;
        seat.isNew = wish.isNew;
        RunCall first = line.first();
        if (first == null || waiter != NOT_WAITING || (isStandIn && first.number >= wish.before)) {
            awaitCalls(seat, waiter, call);
            return;
        }
        if (isStandIn && first.wasBatched) {
            first.function.neverBatch();
        }
        call.complete(handOut(first, seat, call));
    }

    private void awaitCalls(WorkerSeat seat, long waiter, Invocation call) {
        if (waiter == NOT_WAITING) {
            call.complete(CommonResults.NULL);
        } else {
            seat.waiter = waiter;
            idle.put(waiter, seat);
        }
    }

    private boolean hasCallsToGive() {
        return line.waiting() > 0 && reports.uncollected() < UNCOLLECTED_FOR_EACH_WORKER * (seats.size() + 1L);
    }

    /** The result is {@code [NUMBER, CALL, NUMBER, CALL...]}, unless the worker should make way for one with more time. */
    private byte[] handOut(RunCall first, WorkerSeat seat, Context context) {
        long now = context.now();
        if (seat.endsAt != WorkerSeat.NO_LIMIT) {
            if (seat.isNew) {
                first.function.forgetIfLongerThan(seat.endsAt - now);
            } else if (first.outlasted > 0 || !first.function.fitsIn(seat.endsAt - now)) {
                return NO_TIME;
            }
        }
        List<RunCall> batch = line.takeBatch();
        seat.held = batch.stream().map(call -> call.number).toList();
        seat.heldSince = now;
        seat.heldSinceClusterTime = context.clusterTime();
        ByteWriter out = CommonResults.begin(64).u8(Values.LIST).varint(2L * batch.size());
        batch.forEach(
                call -> out.u8(Values.LONG).signed(call.number).u8(Values.BYTES).blob(call.payload));
        return out.toArray();
    }

    @Override
    void serve(Context context) {
        super.serve(context);
        ended.forEach(lease -> vacate(lease, context));
        ended.clear();
        for (RunCall first; !idle.isEmpty() && hasCallsToGive() && (first = line.first()) != null; ) {
            WorkerSeat seat = idle.firstEntry().getValue();
            endWait(seat, handOut(first, seat, context), context);
        }
        if (collector != NOT_WAITING && reports.hasAfter(reports.collected)) {
            endCollecting(reports.pageAfter(reports.collected), context);
        }
    }

    /** A worker that leaves in good order holds no call by then. Any of a batch's calls may have killed it, so none is blamed. */
    private void vacate(LeaseEntry lease, Context context) {
        WorkerSeat seat = seats.remove(lease.number());
        if (seat == null) {
            return;
        }
        workerMillis += seat.unbilledMillis(context.clusterTime());
        seatsHeapBytes -= WorkerSeat.heapBytesOf(seat.worker);
        endWait(seat, leaseLost().result(), context);
        deaths += seat.held.isEmpty() ? 0 : 1;
        long lastAlive = lease.expiry() > context.now() ? context.now() : lease.expiry() - LeaseCalls.TERM_MILLIS;
        for (RunCall call : line.findAll(seat.held)) {
            call.wasLost = true;
            line.giveBack(call);
            if (seat.held.size() == 1) {
                blame(call, lastAlive - seat.heldSince, context.now() + NEAR_LIMIT_MILLIS >= seat.endsAt);
            }
        }
    }

    /** A worker ends itself if it cannot interrupt a call that is past its limit. */
    private void blame(RunCall call, long heldMillis, boolean hadReachedItsLimit) {
        call.deaths++;
        call.outlasted += hadReachedItsLimit ? 1 : 0;
        if (call.holders > 0) {
            return;
        }
        if (callLimitMillis > 0 && heldMillis >= callLimitMillis) {
            endWith("overdue", call);
        } else if (call.outlasted >= MOST_OUTLASTED) {
            endWith("outlasted", call);
        } else if (call.deaths >= MOST_DEATHS) {
            endWith("deadly", call);
        }
    }

    private void endWith(String verdict, RunCall call) {
        line.remove(call);
        reports.add(driver, List.of(call.number, verdict));
    }

    /** A driver asks for reports at least once a second, so this needs no timer. */
    private void duplicateLateCalls(long now) {
        if (!duplicates || now < lookedForLateAt + LOOK_FOR_LATE_MILLIS) {
            return;
        }
        lookedForLateAt = now;
        for (WorkerSeat seat : seats.values()) {
            RunCall call = seat.held.size() == 1 ? line.find(seat.held.get(0)) : null;
            boolean isLate = call != null && !call.isDuplicated && call.function.isLate(now - seat.heldSince);
            if (call != null && isLate && line.waiting() < idle.size()) {
                call.isDuplicated = call.isAlone = true;
                line.enqueue(call);
            }
        }
    }

    private void endWait(WorkerSeat seat, byte[] result, Context context) {
        if (idle.remove(seat.waiter) != null) {
            context.wake(seat.waiter, result);
        }
        seat.waiter = NOT_WAITING;
    }

    private void endCollecting(byte[] result, Context context) {
        if (collector != NOT_WAITING) {
            context.wake(collector, result);
        }
        collector = NOT_WAITING;
    }

    private Map<String, Object> status(long clusterTime) {
        long unbilled = seats.values().stream()
                .mapToLong(seat -> seat.unbilledMillis(clusterTime))
                .sum();
        List<WorkerSeat> working =
                seats.values().stream().filter(seat -> !seat.held.isEmpty()).toList();
        List<Map<String, Object>> underWay = working.stream()
                .sorted(Comparator.comparingLong(seat -> seat.heldSince))
                .flatMap(seat -> line.findAll(seat.held).stream()
                        .limit(1)
                        .map(call -> Map.<String, Object>of(
                                "function",
                                call.function.name,
                                "worker",
                                seat.worker,
                                "millis",
                                Math.max(0, clusterTime - seat.heldSinceClusterTime))))
                .limit(MOST_CALLS_IN_STATUS)
                .toList();
        return Map.of(
                "driver",
                driver,
                "submitted",
                lastPut,
                "waiting",
                line.waiting(),
                "workers",
                seats.size(),
                "working",
                working.size(),
                "deaths",
                deaths,
                "worker_millis",
                workerMillis + unbilled,
                "calls",
                underWay);
    }

    @Override
    void heardFrom(long lease, Context context) {
        WorkerSeat seat = seats.get(lease);
        if (seat != null && context.clusterTime() > seat.billedUntil) {
            workerMillis += context.clusterTime() - seat.billedUntil;
            seat.billedUntil = context.clusterTime();
        }
    }

    private WorkerSeat keep(WorkerSeat seat) {
        seats.put(seat.lease, seat);
        seatsHeapBytes += WorkerSeat.heapBytesOf(seat.worker);
        return seat;
    }

    /** No request for a lease ever waits. */
    @Override
    public boolean withdraw(long waiter, Context context) {
        WorkerSeat seat = idle.remove(waiter);
        if (seat != null) {
            seat.waiter = NOT_WAITING;
        } else if (collector == waiter) {
            collector = NOT_WAITING;
        }
        return true;
    }

    @Override
    public void shiftTimes(long millis) {
        super.shiftTimes(millis);
        seats.values().forEach(seat -> seat.shiftTimes(millis));
    }

    @Override
    boolean hasFree(long amount) {
        return true;
    }

    @Override
    void handOut(LeaseEntry lease) {}

    @Override
    void takeBack(LeaseEntry lease) {
        ended.add(lease);
    }

    @Override
    byte[] resultOfGrant(long number) {
        return Values.result(number);
    }

    @Override
    public Saved save() {
        ByteWriter terms = new ByteWriter().varint(driver).varint(lastPut).varint(deaths);
        terms.varint(callLimitMillis).bool(duplicates).varint(lookedForLateAt).signed(collector);
        terms.signed(workerMillis);
        RecordRuns records =
                leases.save().add(TERMS, terms.varint(reports.lastSerial).varint(reports.collected));
        line.saveTo(records, FUNCTION, CALL);
        reports.saveTo(records.addNow(SEAT, seats.values(), WorkerSeat::write), REPORT);
        return records;
    }

    @Override
    public void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case LeaseTable.LAST_NUMBER -> startAbove(part.varint());
                case LeaseTable.LAST_DELETED -> leases.lastDeleted = part.varint();
                case LeaseTable.LEASE -> leases.add(LeaseEntry.read(part));
                case TERMS -> restoreTerms(part);
                case FUNCTION -> line.restoreFunction(part);
                case CALL -> line.restoreCall(part);
                case SEAT -> restoreSeat(keep(WorkerSeat.read(part)));
                case REPORT -> reports.restore(part);
                default -> throw RecordRuns.unknown(tag);
            }
        });
    }

    private void restoreTerms(ByteReader in) {
        driver = in.varint();
        lastPut = in.varint();
        deaths = in.varint();
        callLimitMillis = in.varint();
        duplicates = in.bool();
        lookedForLateAt = in.varint();
        collector = in.signed();
        workerMillis = in.signed();
        reports.lastSerial = in.varint();
        reports.collected = in.varint();
    }

    private void restoreSeat(WorkerSeat seat) {
        line.findAll(seat.held).forEach(call -> call.holders++);
        if (seat.waiter != NOT_WAITING) {
            idle.put(seat.waiter, seat);
        }
    }

    @Override
    public long bytes() {
        return 640 + leases.heapBytes() + line.heapBytes() + reports.heapBytes() + seatsHeapBytes;
    }
}
