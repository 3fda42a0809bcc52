package io.muster.node.relay;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.eras.EraQuestion;

/** A client's {@link Frames#ERA_QUESTION}, which turns the verdict into a frame. A token closes only a namespace that it reaches. */
record ClientQuestion(Sessions sessions, Session session, EraQuestion.Pair eras) implements EraJudge.Asker {
    static void receive(
            EraJudge judge, TenantDesk tenants, RelayNode home, Sessions sessions, Session session, ByteReader in) {
        long named = in.varint();
        EraQuestion question = EraQuestion.read(in);
        Role.Run run = session.role().run();
        if (run != null && !run.clusterId().equals(home.clusterId())) {
            throw new MalformedException("a run token of another cluster gets no results to ask about");
        }
        long namespace = run == null ? named : run.generation();
        ClientQuestion asker = new ClientQuestion(sessions, session, question.eras());
        String prefix = session.role().prefix();
        if (prefix == null || namespace == CallHeader.DEFAULT_NAMESPACE) {
            boolean isOutOfReach = prefix != null || session.role().isMonitor();
            judge.ask(isOutOfReach ? EraJudge.NO_NAMESPACE : namespace, question, asker);
            return;
        }
        tenants.judge(namespace, prefix, asker::onStuck, refusal -> {
            if (refusal != null && Status.of(refusal[0]) == Status.NOT_SENT) {
                asker.onNoVerdict();
            } else {
                judge.ask(refusal == null ? namespace : EraJudge.NO_NAMESPACE, question, asker);
            }
        });
    }

    @Override
    public void onWhole(long end) {
        if (!session.isClosed()) {
            session.sendFrame(Frames.ERA_END, out -> eras.write(out).varint(end));
        }
    }

    @Override
    public void onLoss() {
        dismiss(Status.CONFLICT, EraJudge.WENT_BACK);
    }

    @Override
    public void onTooOld() {
        dismiss(Status.CONFLICT, EraJudge.TOO_OLD);
    }

    @Override
    public void onNoVerdict() {
        dismiss(Status.NOT_SENT, EraJudge.CANNOT_TELL);
    }

    @Override
    public void onStuck() {
        sessions.tellToMoveOn(session);
    }

    private void dismiss(Status status, String reason) {
        if (!session.isClosed()) {
            session.sayGoodbye(status, reason);
        }
    }
}
