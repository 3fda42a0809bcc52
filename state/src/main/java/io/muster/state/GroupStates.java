package io.muster.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.ObjectType;
import io.muster.protocol.CallView;
import io.muster.state.api.Divergence;
import io.muster.state.api.GroupState;
import io.muster.state.apply.Extension;
import io.muster.state.apply.Gate;
import io.muster.state.apply.StagedWrites;
import io.muster.state.apply.StateMachine;
import io.muster.state.core.GroupClocks;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.Intent;
import io.muster.state.snapshot.SnapshotRestorer;
import io.muster.state.types.TypeTable;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes and restores group states. Every replica of a group must use the same types and forgetting time. */
public final class GroupStates implements GroupState.Factory {
    public static final long DEFAULT_FORGET_AFTER_MILLIS = 120_000;

    private final List<ObjectType> types;
    private final List<LaterMethod> laterMethods;
    private final long forgetAfterMillis;
    private final Extension extension;
    private final int upgradedFrom;

    @SuppressWarnings("ArrayRecordComponent")
    private record LaterMethod(byte[] type, byte[] name, int version) {}

    /** Makes states that cannot replay a real node's log, as they know neither Redis's commands nor deployed types. */
    public GroupStates(List<ObjectType> types, long forgetAfterMillis) {
        this(types, forgetAfterMillis, Extension.NONE);
    }

    /** Makes states that keep an idle generated client for {@code forgetAfterMillis} of group and cluster time. */
    public GroupStates(List<ObjectType> types, long forgetAfterMillis, Extension extension) {
        if (forgetAfterMillis <= 0 || forgetAfterMillis > GroupClocks.MAX_MILLIS) {
            throw new IllegalArgumentException("clients cannot be forgotten after " + forgetAfterMillis + " ms");
        }
        this.types = Stream.concat(types.stream(), Stream.of(StagedWrites.TYPE, Intent.PLAIN, Intent.LOCKING))
                .toList();
        laterMethods = types.stream()
                .flatMap(type -> type.versions().entrySet().stream()
                        .map(method -> new LaterMethod(
                                type.name().getBytes(UTF_8), method.getKey().getBytes(UTF_8), method.getValue())))
                .toList();
        this.forgetAfterMillis = forgetAfterMillis;
        this.extension = extension;
        upgradedFrom = 0;
    }

    private GroupStates(GroupStates other, int upgradedFrom) {
        types = other.types;
        laterMethods = other.laterMethods;
        forgetAfterMillis = other.forgetAfterMillis;
        extension = other.extension;
        this.upgradedFrom = upgradedFrom;
    }

    @Override
    public GroupState.Factory upgradedFrom(int format) {
        return new GroupStates(this, format);
    }

    @Override
    public GroupState empty(int start, int end, int version) {
        GroupClocks clocks = new GroupClocks(forgetAfterMillis);
        clocks.version = version;
        return new StateMachine(
                start,
                end,
                new TypeTable(types, extension::readType, upgradedFrom),
                new GroupNamespaces(clocks),
                new Gate(),
                extension);
    }

    @Override
    public List<Divergence> takeDivergences() {
        return extension.takeDivergences();
    }

    @Override
    public int versionNeededBy(CallView call) {
        for (LaterMethod method : laterMethods) {
            if (call.method().is(method.name) && call.type().is(method.type)) {
                return method.version;
            }
        }
        return 0;
    }

    @Override
    public boolean onlyFrees(CallView call) {
        return extension.onlyFrees(call);
    }

    @Override
    public GroupState.Restorer restorer() {
        return new SnapshotRestorer(
                new TypeTable(types, extension::readType, upgradedFrom),
                new GroupNamespaces(new GroupClocks(forgetAfterMillis)),
                extension);
    }

    @Override
    public @Nullable String codeOutage() {
        return extension.codeOutage();
    }

    @Override
    public void tryCodeAgain() {
        extension.tryCodeAgain();
    }
}
