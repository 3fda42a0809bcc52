package io.muster.simulation.programs;

import static io.muster.simulation.programs.Journal.require;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.programs.Scenery.Mark;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How far a run has got, which is what its checkpoints save.
 *
 * @param number that of its next call
 * @param keys those of its steps and finished loops since its last numbered call
 * @param marks of all the changes that it knows to have been made
 */
record PlaceInProgram(int instruction, long number, Set<String> keys, Set<Mark> marks) {
    static final PlaceInProgram START = new PlaceInProgram(0, 1, Set.of(), Set.of());

    PlaceInProgram atNextInstruction() {
        return new PlaceInProgram(instruction + 1, number, keys, marks);
    }

    PlaceInProgram afterCalls(int count) {
        return new PlaceInProgram(instruction, number + count, Set.of(), marks);
    }

    PlaceInProgram withKey(String key) {
        return new PlaceInProgram(instruction, number, with(keys, key), marks);
    }

    PlaceInProgram knowing(Mark mark) {
        return new PlaceInProgram(instruction, number, keys, with(marks, mark));
    }

    /** A read must show all that its run had done, and nothing with a number from {@code later} on. */
    void checkRead(ModelRequest read, ModelResult result, long later) {
        Set<?> seen = ((Map<?, ?>) requireNonNull(result.value())).keySet();
        require(
                marks.stream().allMatch(mark -> !mark.map().equals(read.name()) || seen.contains(mark.key())),
                "a read is from before a call that had ended",
                this,
                read,
                seen);
        require(
                seen.stream()
                        .map(key -> key.toString().replaceFirst(" .*", ""))
                        .noneMatch(place -> place.matches("[0-9]+") && Long.parseLong(place) >= later),
                "a read shows its worker's later change",
                this,
                read,
                seen);
    }

    private static <T> Set<T> with(Set<T> set, T element) {
        return Stream.concat(set.stream(), Stream.of(element)).collect(toSet());
    }
}
