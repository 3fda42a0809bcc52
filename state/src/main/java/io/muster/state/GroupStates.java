package io.muster.state;

import io.muster.objects.core.ObjectType;
import io.muster.objects.core.Program;
import io.muster.state.api.GroupState;
import io.muster.state.api.Objection;
import io.muster.state.apply.Gate;
import io.muster.state.apply.StagedWrites;
import io.muster.state.apply.StateMachine;
import io.muster.state.core.GroupClocks;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.snapshot.SnapshotRestorer;
import io.muster.state.types.CodeThread;
import io.muster.state.types.Programs;
import io.muster.state.types.TypeTable;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Makes and restores group states. Every replica of a group must use the same types and forgetting time. */
public final class GroupStates implements GroupState.Factory {
    public static final long DEFAULT_FORGET_AFTER_MILLIS = 120_000;

    private final List<ObjectType> types;
    private final long forgetAfterMillis;
    private final Programs programs;

    /** Makes states that keep an idle generated client for {@code forgetAfterMillis} of group and cluster time. */
    public GroupStates(List<ObjectType> types, long forgetAfterMillis) {
        this(types, forgetAfterMillis, _ -> Program.failing("this node cannot load jars"));
    }

    /** Makes states that run deployed jars on the caller's thread. */
    public GroupStates(List<ObjectType> types, long forgetAfterMillis, Function<byte[], Program> jarLoader) {
        this(types, forgetAfterMillis, jarLoader, CodeThread.inline());
    }

    /** Makes states for one node, which also run the jars that are deployed. */
    public GroupStates(
            List<ObjectType> types,
            long forgetAfterMillis,
            Function<byte[], Program> jarLoader,
            CodeThread codeThread) {
        if (forgetAfterMillis <= 0 || forgetAfterMillis > GroupClocks.MAX_MILLIS) {
            throw new IllegalArgumentException("clients cannot be forgotten after " + forgetAfterMillis + " ms");
        }
        this.types = Stream.concat(types.stream(), Stream.of(StagedWrites.TYPE)).toList();
        this.forgetAfterMillis = forgetAfterMillis;
        programs = new Programs(jarLoader, codeThread);
    }

    @Override
    public GroupState empty(int start, int end) {
        return new StateMachine(
                start,
                end,
                new TypeTable(types, programs),
                new GroupNamespaces(new GroupClocks(forgetAfterMillis)),
                new Gate());
    }

    @Override
    public List<Objection> takeObjections() {
        return programs.takeObjections();
    }

    @Override
    public GroupState.Restorer restorer() {
        return new SnapshotRestorer(
                new TypeTable(types, programs), new GroupNamespaces(new GroupClocks(forgetAfterMillis)));
    }
}
