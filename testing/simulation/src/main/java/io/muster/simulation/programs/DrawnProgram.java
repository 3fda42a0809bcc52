package io.muster.simulation.programs;

import io.muster.simulation.kernel.Dice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What a named worker does. Deadlines, wait limits, checkpoints and unrecorded reads are left to each run. */
public record DrawnProgram(List<Instruction> instructions) {
    static final int MAPS = 3;

    /** Few enough that a program uses some gates, step keys and sets of tasks twice. */
    private static final int LABELS = 8;

    enum Verb {
        READ,
        CHANGE,
        /** Waits for a gate, which opens a moment after it is first used. */
        AWAIT,
        /** Fails until its gate is open. */
        PROBE,
        TAKE,
        POLL
    }

    /** The label picks the map or the gate. */
    record Action(Verb verb, int label) {
        @Override
        public String toString() {
            return verb + "-" + label;
        }
    }

    sealed interface Instruction {}

    /** One call or a chain. The calls of a stage run side by side. */
    record Calls(List<List<Action>> stages) implements Instruction {}

    /** Each is made under its own key, in any order and at once. */
    record Steps(List<Action> actions) implements Instruction {}

    record Loop(int label, boolean leavesEarly) implements Instruction {}

    /** Stands for an instruction that is left out, so that a checkpoint means the same place in every variant. */
    record Skip() implements Instruction {}

    public static DrawnProgram draw(Dice dice, int length) {
        return new DrawnProgram(several(length, () -> drawInstruction(dice)));
    }

    /** A program that differs in one or two instructions, mostly by little. */
    public DrawnProgram vary(Dice dice) {
        List<Instruction> varied = new ArrayList<>(instructions);
        int at = dice.nextInt(varied.size());
        switch (dice.nextInt(5)) {
            case 0 -> varied.set(at, new Skip());
            case 1 -> varied.set(at, drawInstruction(dice));
            case 2 -> Collections.swap(varied, at, (at + 1) % varied.size());
            default -> varied.set(at, alter(varied.get(at), dice));
        }
        return new DrawnProgram(varied);
    }

    private static Instruction alter(Instruction instruction, Dice dice) {
        return switch (instruction) {
            case Calls(var stages)
            when dice.nextBoolean() ->
                new Calls(stages.stream().flatMap(List::stream).map(List::of).toList());
            case Calls(var stages) -> {
                List<List<Action>> altered = new ArrayList<>(stages);
                int at = dice.nextInt(stages.size());
                List<Action> stage = new ArrayList<>(stages.get(at));
                stage.set(dice.nextInt(stage.size()), drawAction(dice, Verb.READ, Verb.CHANGE));
                altered.set(at, withoutClashes(stage));
                yield new Calls(altered);
            }
            case Steps(var actions) -> new Steps(actions.subList(1, actions.size()));
            case Loop(int label, boolean leavesEarly) -> new Loop(label, !leavesEarly);
            case Skip _ -> drawInstruction(dice);
        };
    }

    private static Instruction drawInstruction(Dice dice) {
        return switch (dice.nextInt(16)) {
            case 0, 1, 2, 3, 4 -> single(drawAction(dice, Verb.READ, Verb.CHANGE));
            case 5 -> single(drawAction(dice, Verb.AWAIT, Verb.AWAIT, Verb.PROBE));
            case 6, 7 -> single(drawAction(dice, Verb.TAKE, Verb.POLL));
            case 8, 9, 10, 11 -> new Calls(several(dice.between(1, 3), () -> drawStage(dice)));
            case 12, 13 ->
                new Steps(
                        several(dice.between(1, 3), () -> drawAction(dice, Verb.CHANGE, Verb.CHANGE, Verb.AWAIT))
                                .stream()
                                .distinct()
                                .toList());
            case 14 -> new Loop(dice.nextInt(LABELS), false);
            default -> new Skip();
        };
    }

    private static List<Action> drawStage(Dice dice) {
        return dice.chance(0.25)
                ? List.of(drawAction(dice, Verb.AWAIT))
                : withoutClashes(several(
                        dice.between(1, 3),
                        () -> dice.chance(0.1)
                                ? drawAction(dice, Verb.PROBE)
                                : drawAction(dice, Verb.READ, Verb.CHANGE)));
    }

    /** A client would run a read and a change of one map in order, as two stages. */
    private static List<Action> withoutClashes(List<Action> stage) {
        Map<Integer, Verb> byMap = new HashMap<>();
        return stage.stream()
                .filter(action -> action.verb == Verb.PROBE
                        || byMap.computeIfAbsent(action.label % MAPS, _ -> action.verb) == action.verb)
                .toList();
    }

    private static Action drawAction(Dice dice, Verb... verbs) {
        return new Action(dice.pick(List.of(verbs)), dice.nextInt(LABELS));
    }

    private static Calls single(Action action) {
        return new Calls(List.of(List.of(action)));
    }

    private static <T> List<T> several(int count, Supplier<T> draw) {
        return Stream.generate(draw).limit(count).toList();
    }
}
