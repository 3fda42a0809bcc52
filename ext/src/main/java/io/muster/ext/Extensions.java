package io.muster.ext;

import io.muster.ext.compat.OldOutcome;
import io.muster.ext.deployed.CodeThread;
import io.muster.ext.deployed.Program;
import io.muster.ext.deployed.Programs;
import io.muster.ext.deployed.UserCalls;
import io.muster.ext.deployed.UserObject;
import io.muster.ext.deployed.UserOutcome;
import io.muster.ext.deployed.UserType;
import io.muster.ext.redis.RedisCall;
import io.muster.ext.redis.RedisScript;
import io.muster.ext.redis.WaveCall;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.state.api.Divergence;
import io.muster.state.apply.CallHook;
import io.muster.state.apply.Dispatcher;
import io.muster.state.apply.Extension;
import io.muster.state.core.Replies;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.records.Envelope;
import io.muster.state.types.StoredType;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Redis's commands and deployed types, for the groups of one node. */
public final class Extensions implements Extension {
    private final Programs programs;

    public Extensions(Function<byte[], Program> jarLoader, CodeThread codeThread) {
        programs = new Programs(jarLoader, codeThread);
    }

    /** Runs deployed code on the caller's thread. */
    public Extensions(Function<byte[], Program> jarLoader) {
        this(jarLoader, CodeThread.inline());
    }

    /** Enough to replay a log, which holds the outcomes of deployed code. */
    public static Extensions forReplay() {
        return new Extensions(_ -> Program.failing("this program cannot load jars"));
    }

    @Override
    public CallHook hookInto(Dispatcher group) {
        return new UserCalls(group, programs) {
            @Override
            public boolean claims(CallView call) {
                return RedisCall.handles(call) || (WaveCall.handles(call) && !call.isRead()) || super.claims(call);
            }

            @Override
            public boolean passesLocks(CallView call) {
                return WaveCall.handles(call);
            }

            @Override
            public void read(@Nullable NamespaceState space, Envelope call, Replies replies) {
                if (RedisCall.handles(call.call())) {
                    new RedisCall(group, space, call.objectKey(), false, Replies.NONE).read(call.call());
                    group.host.answer(call, replies);
                } else {
                    super.read(space, call, replies);
                }
            }

            @Override
            public boolean apply(NamespaceState space, CallView call, long key, boolean full, Replies replies) {
                if (RedisCall.handles(call)) {
                    return new RedisCall(group, space, key, full, replies).apply(call);
                } else if (WaveCall.handles(call)) {
                    WaveCall.apply(group, space, call, key, full, replies);
                } else {
                    return super.apply(space, call, key, full, replies);
                }
                return true;
            }

            @Override
            protected @Nullable UserOutcome translateOld(
                    UserOutcome logged, UserObject object, UserType code, long id) {
                return new OldOutcome(logged, object, code, group.namespaces.clocks.oldNumbers, id).translate();
            }
        };
    }

    @Override
    public List<byte[]> mapsReadWhole(CallView call) {
        return RedisCall.handles(call) ? RedisScript.listedKeys(call.arguments()) : List.of();
    }

    @Override
    public boolean onlyFrees(CallView call) {
        return RedisCall.handles(call) && RedisScript.onlyFrees(call.arguments());
    }

    @Override
    public StoredType readType(ByteReader in) {
        return UserType.read(in);
    }

    @Override
    public List<Divergence> takeDivergences() {
        return programs.takeDivergences();
    }

    @Override
    public @Nullable String codeOutage() {
        return programs.outage();
    }

    @Override
    public void tryCodeAgain() {
        programs.tryAgain();
    }
}
