package io.muster.objects.tasks;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Invocation;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The methods by which homes commit their sums in {@link SetWaves}. DESK is a random number for one home's part in the set. An
 * ORDER is empty, or tells the caller to drive a try. The first three give null once all tasks are done.
 *
 * <ul>
 *   <li>{@code reserve COUNT DESK NODE HASTE WAIT_MILLIS BYTES (BATCH TASKS)...}: a list of an ORDER, the reservation's number,
 *       the number of unclaimed tasks, the batches that are refused, the won or reserved tasks that are why, and whether workers
 *       may overlap. The wave closes within WAIT_MILLIS, unless that is negative. BYTES is the size of the largest batch.
 *   <li>{@code attend COUNT DESK RESERVATIONS}: renews their lease, and waits for a list of an ORDER and a vector with the
 *       number and {@link Fate} of each that has ended.
 *   <li>{@code await-rivals COUNT TASKS}: those that are won, once none is reserved.
 *   <li>{@code decide-wave TRY RECEIPTS}: whether the try is committed, or else never will be.
 *   <li>{@code give-up TRY SETBACK RESERVATIONS [ERROR]}: ends the try unless it is committed, which the answer says. With an
 *       ERROR, a try that still stood aborts the set.
 *   <li>{@code dismiss DESK}: frees its reservations.
 * </ul>
 */
record WaveCalls(SetState set) {
    void reserve(Arguments arguments, Invocation call) {
        set.requireLive(SetState.readCount(arguments));
        long desk = arguments.integer("DESK");
        int node = (int) arguments.integer("NODE", 0, Integer.MAX_VALUE);
        Haste haste = oneOf(Haste.values(), "HASTE", arguments);
        long waitMillis = arguments.integer("WAIT_MILLIS", -1, Claim.MAX_LEASE_MILLIS);
        long bytes = arguments.integer("BYTES", 0, Long.MAX_VALUE);
        Map<Long, long[]> batches = new LinkedHashMap<>();
        while (arguments.hasMore()) {
            batches.put(arguments.integer("BATCH"), set.requireTasks(arguments.longs("TASKS"), arguments));
        }
        set.requireJoined();
        Schedule live = set.schedule;
        if (live == null) {
            call.complete(CommonResults.NULL);
            return;
        }
        SetWaves waves = set.wavesOf(live, desk);
        long number = 0;
        LongStream.Builder refused = LongStream.builder();
        LongStream.Builder taken = LongStream.builder();
        for (var batch : batches.entrySet()) {
            long[] rivalled = Arrays.stream(batch.getValue())
                    .filter(task -> live.isWon((int) task) || live.isReserved((int) task))
                    .toArray();
            if (rivalled.length == 0) {
                number = waves.reserve(desk, node, batch.getKey(), batch.getValue(), haste, call.now());
                waves.closing.noteBatch(bytes);
            } else {
                refused.add(batch.getKey());
                Arrays.stream(rivalled).forEach(taken);
                if (rivalled.length < batch.getValue().length) {
                    live.onSentBack(call.now());
                }
            }
        }
        if (waitMillis >= 0 && live.reserved() > 0) {
            waves.closing.closeBy(call.now() + waitMillis);
        }
        long[] order = number == 0 ? new long[0] : waves.beginTryIfDue(desk, call.now());
        call.complete(Values.result(List.of(
                order,
                number,
                live.unclaimed(),
                refused.build().toArray(),
                taken.build().toArray(),
                waves.allowsOverlap())));
    }

    void attend(Arguments arguments, Invocation call) {
        set.requireNotEnded(SetState.readCount(arguments));
        long desk = arguments.integer("DESK");
        long[] numbers = arguments.longs("RESERVATIONS");
        arguments.end();
        set.requireJoined();
        if (set.schedule == null) {
            call.complete(CommonResults.NULL);
        } else {
            set.wavesOf(set.schedule, desk).attend(desk, numbers, call);
        }
    }

    void awaitRivals(Arguments arguments, Invocation call) {
        set.requireLive(SetState.readCount(arguments));
        long[] tasks = set.requireTasks(arguments.longs("TASKS"), arguments);
        arguments.end();
        if (set.schedule == null) {
            call.complete(CommonResults.NULL);
        } else {
            set.wavesOf(set.schedule, call.now()).awaitRivals(tasks, call);
        }
    }

    /** No other batch can win a reserved task, so a try that still stands has all its tasks to win. */
    boolean decide(Arguments arguments, Invocation call) {
        long id = arguments.integer("TRY");
        long[] receipts = arguments.longs("RECEIPTS");
        arguments.end();
        if (set.waves == null || !set.waves.isGathering(id)) {
            return set.commits.isPending(id);
        }
        call.reserve(receipts.length <= 64 ? 0 : Commits.bytesOf(receipts));
        set.commits.commit(id, set.waves.commit(call.now()), receipts, call.now());
        return true;
    }

    boolean giveUp(Arguments arguments, Invocation call) {
        long id = arguments.integer("TRY");
        Setback setback = oneOf(Setback.values(), "SETBACK", arguments);
        long[] lost = arguments.longs("RESERVATIONS");
        String error = arguments.hasMore() ? arguments.text("ERROR") : "";
        arguments.end();
        if (set.waves != null && set.waves.isGathering(id)) {
            set.waves.giveUp(setback, lost, call.now());
            if (!error.isEmpty()) {
                set.abort(error, call);
            }
        }
        return set.commits.isPending(id);
    }

    void dismiss(Arguments arguments, Invocation call) {
        long desk = arguments.integer("DESK");
        arguments.end();
        if (set.waves != null) {
            set.waves.dismiss(desk, call);
        }
        call.complete(CommonResults.NULL);
    }

    private static <T> T oneOf(T[] choices, String name, Arguments arguments) {
        return choices[(int) arguments.integer(name, 0, choices.length - 1L)];
    }
}
