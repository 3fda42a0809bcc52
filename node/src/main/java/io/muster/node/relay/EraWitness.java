package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Follows eras for a relay's Redis clients, which cannot do that themselves. A node's clients of one namespace count as one. */
final class EraWitness {
    private final EraJudge judge;
    private final WitnessedEras witnessed;
    private final RelayNode home;
    private final BatcherPort port;
    private final LongConsumer check = this::forgetIfGone;

    EraWitness(EraJudge judge, WitnessedEras witnessed, RelayNode home, BatcherPort port) {
        this.judge = judge;
        this.witnessed = witnessed;
        this.home = home;
        this.port = port;
    }

    /** Returns whether it has taken the result, to answer the call once the result's era has been judged. */
    boolean holds(ClientRequest request, CallResult result) {
        if (doubtOf(request.namespace, result.sources) == null) {
            return false;
        }
        Session session = request.session;
        long requestId = request.id;
        byte[] kept = result.keep().bytes;
        review(request.namespace, result.sources, refusal -> session.turnBack(requestId, refusal.orElse(kept)));
        return true;
    }

    /** Passes on the refusal, if any, of a call that rests on these entries. */
    void review(long namespace, List<CallResult.Source> sources, Consumer<Optional<byte[]>> then) {
        WitnessedEras.Doubt doubt = doubtOf(namespace, sources);
        if (doubt == null) {
            then.accept(Optional.empty());
            return;
        }
        judge.ask(namespace, doubt.question(), new EraJudge.Asker() {
            @Override
            public void onWhole(long end) {
                witnessed.learn(namespace, doubt, end);
                review(namespace, sources, then);
            }

            /** The namespace now refuses calls by itself, until an operator opens it again. */
            @Override
            public void onLoss() {
                witnessed.forget(namespace, doubt.kept());
                then.accept(Optional.of(Status.DROPPED.result(EraJudge.WENT_BACK)));
            }

            /** Unlike an old worker, a node is not stopped before a reopening. */
            @Override
            public long seenAt() {
                return doubt.seenAt();
            }

            @Override
            public void onAcceptedLoss() {
                witnessed.forget(namespace, doubt.kept());
                review(namespace, sources, then);
            }

            @Override
            public void onTooOld() {
                witnessed.forget(namespace, doubt.kept());
                then.accept(Optional.of(Status.NO_ANSWER.result(EraJudge.TOO_OLD)));
            }

            @Override
            public void onNoVerdict() {
                then.accept(Optional.of(Status.NO_ANSWER.result(EraJudge.CANNOT_TELL)));
            }
        });
    }

    private WitnessedEras.@Nullable Doubt doubtOf(long namespace, List<CallResult.Source> sources) {
        for (CallResult.Source source : sources) {
            WitnessedEras.Doubt doubt =
                    witnessed.note(namespace, source.range(), source.index(), home.clusterTime(), check);
            if (doubt != null) {
                return doubt;
            }
        }
        return null;
    }

    /** Any read will tell. */
    private void forgetIfGone(long namespace) {
        ByteWriter read = new ByteWriter();
        CallHeader.unrecorded(read, 0, namespace);
        port.call(Operation.begin(read, "counter", "any", "get"), () -> {}, result -> {
            if (Status.of(result[0]) == Status.NO_NAMESPACE) {
                witnessed.forget(namespace);
            }
        });
    }
}
