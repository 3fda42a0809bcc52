package io.muster.client.engine;

import io.muster.protocol.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives calls their positions from one checkpoint to the next. A position is used up only if its group has recorded an
 * outcome for it, so a chain that breaks gives back those of the calls that never began. Until that is known the chain is
 * open, and later calls wait their turns.
 */
final class Numbering {
    final Positions positions;
    private final Prerequisites prerequisites = new Prerequisites();
    private final Deque<Runnable> turns = new ArrayDeque<>(0);

    /** The objects whose counts the open chain, or a call that waits its turn, may yet use or alter. */
    private final Set<String> unsure = new HashSet<>();

    private @Nullable OpenChain open;

    /** The open chain, or the last of those that will be. */
    private @Nullable Call lastChain;

    private long recordedChanges;

    @SuppressWarnings("ArrayRecordComponent")
    private record OpenChain(
            Call call, List<Request<?>> parts, Positions.@Nullable Before[] before, long sequence, int sureToBegin) {}

    /** Changes before {@code firstChange} have been made under this floor, and are not counted by object. */
    Numbering(long floor, long firstChange, StraySteps straySteps) {
        positions = new Positions(floor, straySteps);
        positions.continueFrom(firstChange);
        recordedChanges = firstChange - floor;
    }

    /** How many changes the settled calls have had recorded. */
    long recordedChanges() {
        return recordedChanges;
    }

    /** Above the sequence of every change that has been sent. */
    long nextSequence() {
        return positions.sequence() + turns.size();
    }

    boolean hasOpenChain() {
        return open != null;
    }

    void add(Call call, List<Request<?>> parts) {
        boolean mayBreak = call.payload.begunCount() < call.payload.length();
        if (open == null || lastChain == null) {
            number(call, parts, mayBreak);
        } else if (!goesEarly(call, parts, open)) {
            parts.forEach(part -> unsure.add(part.payload.current().object));
            lastChain.holdBack(call);
            turns.add(() -> number(call, parts, mayBreak));
        }
        lastChain = mayBreak ? call : lastChain;
    }

    /** For what moves the anchor and sends no positional call. */
    void inTurn(Runnable move) {
        if (open == null) {
            move.run();
        } else {
            turns.add(move);
        }
    }

    void settled(Call call) {
        prerequisites.settled(call);
        if (call.kind != Request.Kind.CHECKPOINT) { // That is a change under the floor before.
            countBegun(call);
        }
        while (open == null && !turns.isEmpty()) {
            turns.remove().run();
        }
        if (open == null && lastChain != null) {
            lastChain = null;
            unsure.clear();
        }
    }

    /** If this is the open chain, moves what is left of it to the next positions, ahead of the calls that wait. */
    boolean goesOnPastLimit(Call call) {
        OpenChain chain = open;
        if (chain == null || chain.call != call) {
            return false;
        }
        countBegun(call);
        positions.diverged(call.payload.current().bytes());
        number(call, chain.parts, true);
        return true;
    }

    /** No call is sent until this checkpoint, which gives the floor, has been saved. */
    void follow(Call checkpoint) {
        prerequisites.follow(checkpoint);
    }

    /** A change whose count is sure need not wait, and must not: it may be what the open chain waits for. */
    private boolean goesEarly(Call call, List<Request<?>> parts, OpenChain chain) {
        if (unsure.isEmpty()) {
            chain.parts.subList(chain.sureToBegin, chain.parts.size()).stream()
                    .filter(Positions::isChange)
                    .forEach(part -> unsure.add(part.payload.current().object));
        }
        String object = call.payload.current().object;
        if (parts.size() > 1 || !Positions.isChange(parts.get(0)) || unsure.contains(object)) {
            return false;
        }
        Position position = positions.takeEarly(object, chain.sequence);
        call.positions = new Position[] {position};
        prerequisites.add(call, parts);
        turns.add(() -> positions.passChange(object, position.count()));
        return true;
    }

    private void number(Call call, List<Request<?>> parts, boolean opens) {
        OpenChain chain = opens
                ? new OpenChain(
                        call,
                        parts,
                        new Positions.Before[parts.size()],
                        positions.sequence(),
                        call.payload.begunCount())
                : null;
        call.positions = new Position[parts.size()];
        for (int i = 0; i < parts.size(); i++) {
            if (!call.payload.isDone(i)) {
                if (chain != null) {
                    chain.before[i] = positions.before(parts.get(i));
                }
                call.positions[i] = positions.take(parts.get(i));
            }
        }
        open = chain;
        prerequisites.add(call, parts);
    }

    private void countBegun(Call call) {
        int begun = call.payload.begunCount();
        for (int i = 0; i < begun; i++) {
            recordedChanges += call.changesAt(i) ? 1 : 0;
        }
        if (open != null && open.call == call) {
            for (int i = open.before.length - 1; i >= begun; i--) {
                Positions.Before before = open.before[i];
                if (before != null) {
                    positions.giveBack(before);
                }
            }
            for (int i = begun; call.metOldRefusal && i < open.before.length; i++) {
                positions.skip(open.parts.get(i));
            }
            open = null;
        }
    }
}
