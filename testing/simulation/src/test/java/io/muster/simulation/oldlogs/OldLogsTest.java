package io.muster.simulation.oldlogs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.muster.node.entry.Commands;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import io.muster.simulation.oldlogs.History.Snapshot;
import io.muster.simulation.oldlogs.History.Step;
import io.muster.simulation.oldmessages.Traffic;
import io.muster.state.api.GroupState;
import io.muster.state.apply.StateMachine;
import io.muster.state.compat.Format2Tasks;
import io.muster.state.core.Room;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.snapshot.SnapshotLines;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A log entry must do for ever what its release did. If this fails, a change lacks its predicate in {@code LogRules}:
 * the recordings are the releases' own, and are never made again to match.
 */
class OldLogsTest {
    private static final Pattern TO_A_REPEAT =
            Pattern.compile("^\\S+ (" + Status.CONFLICT.code() + ":|" + Status.CONFIRM.code() + "$)");

    static List<History> histories() throws IOException {
        List<History> histories = new ArrayList<>();
        for (String format : List.of("1", "2", "3", "4", "5", "5-released", "6", "7", "7-released")) {
            histories.addAll(History.read(Path.of("src/test/resources/old-logs/format-" + format + ".xz")));
        }
        return histories;
    }

    @ParameterizedTest
    @MethodSource("histories")
    void fromEachSnapshotTheEntriesGiveTheReleasesAnswersAndItsNextSnapshot(History history) {
        Replay replay = new Replay(history);
        for (History.Event event : history.events()) {
            switch (event) {
                case Snapshot snapshot -> replay.states.put(snapshot.group(), compare(replay, snapshot));
                case Step step -> {
                    compareAnswers(replay.apply(step.group(), step.entry()), step, history.format());
                    compareCounters(replay, step);
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("histories")
    void aReplicaThatReplaysEverythingEqualsEachSnapshot(History history) {
        replayWhole(history, Integer.MAX_VALUE);
    }

    @ParameterizedTest
    @MethodSource("histories")
    void theFirstEntryOfThisReleaseLeavesNoSetOfTasksOfFormat2(History history) {
        Replay replay = replayWhole(history, Integer.MAX_VALUE);
        for (int group : replay.states.keySet()) {
            replay.apply(
                    group, Commands.calls(0, 0, Room.UNLIMITED, Payload.EMPTY).toArray());
            for (NamespaceState space :
                    ((StateMachine) replay.states.get(group)).namespaces().all()) {
                space.objects.forEach((object, _) -> assertThat(object.live).isNotInstanceOf(Format2Tasks.class));
            }
        }
    }

    @ParameterizedTest
    @MethodSource("histories")
    void soDoesOneThatThisReleaseSavesAndLoadsOnTheWay(History history) {
        replayWhole(history, 61);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void thePreviousReleaseMakesTheSameOfWhatThisOneLogsBeforeTheRaise(long seed) throws IOException {
        String checkout = System.getenv().getOrDefault("MUSTER_PREVIOUS", "");
        assumeFalse(checkout.isEmpty(), "MUSTER_PREVIOUS is not set: see scripts/previous-release");
        try (Release previous = Release.builtIn(Path.of(checkout))) {
            History history =
                    SimulatedLogs.record(previous, seed, () -> Traffic.playLogs(seed, SimulatedLogs::onAppend));

            assertThat(history.events()).filteredOn(Step.class::isInstance).hasSizeGreaterThan(100);
            fromEachSnapshotTheEntriesGiveTheReleasesAnswersAndItsNextSnapshot(history);
            aReplicaThatReplaysEverythingEqualsEachSnapshot(history);
        }
    }

    private static Replay replayWhole(History history, int entriesPerReload) {
        Replay replay = new Replay(history);
        int entries = 0;
        for (History.Event event : history.events()) {
            switch (event) {
                case Snapshot snapshot -> replay.states.putIfAbsent(snapshot.group(), compare(replay, snapshot));
                case Step step -> {
                    replay.apply(step.group(), step.entry());
                    compareCounters(replay, step);
                    if (++entries % entriesPerReload == 0) {
                        replay.reload(step.group());
                    }
                }
            }
        }
        return replay;
    }

    /**
     * Formats 1 and 2 answered some repeats in other ways, above all those in a total that was sent back. A repeat changes
     * nothing, and nobody is left to hear its answer. If one had been taken for a new call, the next snapshot would show it.
     */
    private static void compareAnswers(List<String> answers, Step step, int format) {
        List<String> expected = new ArrayList<>(step.answers());
        List<String> given = new ArrayList<>(answers);
        if (format < 3) {
            for (String answer : answers) {
                String address = answer.substring(0, answer.indexOf(' ') + 1);
                boolean isSentBack = answer.endsWith(" " + Status.NOT_SENT.code())
                        || expected.stream().noneMatch(each -> each.startsWith(address));
                if (TO_A_REPEAT.matcher(answer).find()
                        || (isSentBack && step.describe().contains("a total"))) {
                    expected.removeIf(each -> each.startsWith(address));
                    given.removeIf(each -> each.startsWith(address));
                }
            }
        }
        assertThat(given).as(() -> "the answers to " + step.describe()).isEqualTo(expected);
    }

    private static void compareCounters(Replay replay, Step step) {
        assertThat(List.of(replay.clocks(step.group()).nextNumber, replay.clocks(step.group()).charged))
                .as(() -> "the next number and the bytes charged after " + step.describe())
                .containsExactly(step.nextNumber(), step.charged());
    }

    /** Returns the snapshot's state. */
    private static GroupState compare(Replay replay, Snapshot snapshot) {
        GroupState loaded = replay.load(snapshot.chunks());
        GroupState replayed = replay.states.get(snapshot.group());
        if (replayed != null) {
            assertThat(Replay.digestOf(replayed))
                    .as(() -> "replayed: " + onlyIn(replayed, loaded) + "\nloaded: " + onlyIn(loaded, replayed))
                    .isEqualTo(Replay.digestOf(loaded));
            if (replay.format >= History.FIRST_FORMAT_TO_ROLL) {
                assertThat(Replay.digestOf(replayed))
                        .as("the digest that a replica of that release would compare with its own")
                        .isEqualTo(snapshot.digest());
            }
        }
        return loaded;
    }

    private static Set<String> onlyIn(GroupState state, GroupState other) {
        Set<String> lines = new TreeSet<>(SnapshotLines.of(Replay.chunksOf(state.freeze())));
        lines.removeAll(SnapshotLines.of(Replay.chunksOf(other.freeze())));
        return lines;
    }
}
