package io.muster.simulation.oldlogs;

import io.muster.ext.Extensions;
import io.muster.node.entry.ApplyCost;
import io.muster.node.entry.CallRuns;
import io.muster.node.entry.Commands;
import io.muster.node.entry.LazyState;
import io.muster.objects.BuiltInTypes;
import io.muster.placement.directory.SystemTypes;
import io.muster.replication.Entry;
import io.muster.state.GroupStates;
import io.muster.state.api.GroupState;
import io.muster.state.apply.StateMachine;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Replies;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Groups that this release runs on a history's entries. */
final class Replay {
    final Map<Integer, GroupState> states = new HashMap<>();
    final int format;

    private final GroupState.Factory factory;
    private final CallRuns runs = new CallRuns();

    Replay(History history) {
        format = history.format();
        factory = new GroupStates(
                        Stream.concat(BuiltInTypes.all().stream(), SystemTypes.all().stream())
                                .toList(),
                        history.forgetAfterMillis(),
                        Extensions.forReplay())
                .upgradedFrom(history.format());
    }

    /** Returns the sorted answers. */
    List<String> apply(int group, byte[] bytes) {
        List<String> answers = new ArrayList<>();
        Replies replies = new Replies() {
            @Override
            public void send(int origin, long tag, byte[] result) {
                answers.add(History.answer(origin, tag, result));
            }

            @Override
            public void send(int origin, long tag, long value) {
                answers.add(History.answer(origin, tag, value));
            }
        };
        GroupState state = states.get(group);
        Entry entry = new Entry(1, bytes);
        switch (entry.kind()) {
            case Commands.CALLS -> {
                var worker = new LazyState.Worker(Runnable::run, runs, Long.MAX_VALUE, Long.MAX_VALUE, Runnable::run);
                new LazyState(state, runs, worker, new ApplyCost(() -> 0, Long.MAX_VALUE)).applyNow(entry, replies);
            }
            case Commands.SPLIT -> {
                Commands.Split split = Commands.Split.read(entry);
                state.follow(split.rules());
                states.put(split.slot(), state.splitOff(split.slot()));
            }
            default -> {
                Commands.Outcomes outcomes = Commands.Outcomes.read(entry);
                state.follow(outcomes.rules());
                state.applyOutcomes(outcomes.outcomes(), replies);
            }
        }
        return answers.stream().sorted().toList();
    }

    GroupClocks clocks(int group) {
        return ((StateMachine) states.get(group)).namespaces().clocks;
    }

    GroupState load(List<byte[]> chunks) {
        GroupState.Restorer restorer = factory.restorer();
        chunks.forEach(restorer::add);
        return restorer.finish();
    }

    /** Replaces the group by what this release's snapshot of it holds. */
    void reload(int group) {
        states.put(group, load(chunksOf(states.get(group).freeze())));
    }

    static long digestOf(GroupState state) {
        GroupState.Snapshot snapshot = state.freeze();
        chunksOf(snapshot);
        return snapshot.digest();
    }

    static List<byte[]> chunksOf(GroupState.Snapshot snapshot) {
        List<byte[]> chunks = new ArrayList<>();
        for (byte[] chunk = snapshot.nextChunk(); chunk != null; chunk = snapshot.nextChunk()) {
            chunks.add(chunk);
        }
        return chunks;
    }
}
