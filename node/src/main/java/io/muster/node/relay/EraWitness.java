package io.muster.node.relay;

import io.muster.protocol.Status;
import io.muster.protocol.eras.EraQuestion;
import io.muster.protocol.eras.EraRange;
import io.muster.protocol.eras.SeenEras;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** Follows eras for a relay's Redis clients, which cannot do that themselves. Those of one namespace count as one. */
final class EraWitness {
    private static final int NAMESPACES_KEPT = 64;

    private final EraJudge judge;
    private final Long2ObjectLinkedOpenHashMap<SeenEras> byNamespace = new Long2ObjectLinkedOpenHashMap<>();

    EraWitness(EraJudge judge) {
        this.judge = judge;
    }

    /** Returns whether it has taken the result, to answer the call once the result's era has been judged. */
    boolean holds(ClientRequest request, CallResult result) {
        SeenEras seen = seenIn(request.namespace);
        for (CallResult.Source source : result.sources) {
            if (seen.note(source.range(), source.index()) != null) {
                new Held(request, seen, source.range(), source.index(), result.keep().bytes).askOrAnswer();
                return true;
            }
        }
        return false;
    }

    private SeenEras seenIn(long namespace) {
        SeenEras seen = byNamespace.getAndMoveToLast(namespace);
        if (seen == null) {
            seen = new SeenEras();
            byNamespace.put(namespace, seen);
            if (byNamespace.size() > NAMESPACES_KEPT) {
                byNamespace.removeFirst();
            }
        }
        return seen;
    }

    private final class Held {
        private final Session session;
        private final long requestId;
        private final long namespace;
        private final SeenEras seen;
        private final EraRange range;
        private final long index;
        private final byte[] result;

        Held(ClientRequest request, SeenEras seen, EraRange range, long index, byte[] result) {
            session = request.session;
            requestId = request.id;
            namespace = request.namespace;
            this.seen = seen;
            this.range = range;
            this.index = index;
            this.result = result;
        }

        void askOrAnswer() {
            EraQuestion question = seen.note(range, index);
            if (question == null) {
                session.turnBack(requestId, result);
                return;
            }
            judge.ask(namespace, question, new EraJudge.Asker() {
                @Override
                public void onWhole(long end) {
                    seen.learn(question.eras(), end);
                    askOrAnswer();
                }

                /** The namespace now refuses calls by itself, until an operator opens it again. */
                @Override
                public void onLoss() {
                    byNamespace.remove(namespace, seen);
                    session.turnBack(requestId, Status.DROPPED.result(EraJudge.WENT_BACK));
                }

                @Override
                public void onNoVerdict() {
                    session.turnBack(requestId, Status.NO_ANSWER.result(EraJudge.CANNOT_TELL));
                }
            });
        }
    }
}
