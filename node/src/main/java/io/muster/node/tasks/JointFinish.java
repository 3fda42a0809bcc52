package io.muster.node.tasks;

import io.muster.objects.values.CommonResults;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * One call of {@code finish-all}, whose attempts go their own ways. It answers null if all tasks are done, or else with the
 * tasks that it has not won: {@link TaskCalls#beaten} for those that others have, and plainly those that must come again.
 * Whatever refuses an attempt is met again when that comes alone, so it passes on no errors. It belongs to its port's thread.
 */
final class JointFinish {
    private final WorkerCall call;
    private final LongStream.Builder notWon = LongStream.builder();
    private int unanswered;
    private boolean allDone;

    JointFinish(WorkerCall call, int attempts) {
        this.call = call;
        unanswered = attempts;
    }

    WorkerCall attemptAt(int task, boolean isFollowed) {
        WorkerCall attempt = new WorkerCall(call.port, call.tag, call.worker, call.isRetry, call.deadline, call.gone);
        attempt.task = task;
        attempt.isFollowed = isFollowed;
        attempt.isSinceRaise = true;
        attempt.joint = result -> onAnswer(task, result);
        return attempt;
    }

    private void onAnswer(int task, byte[] result) {
        if (Arrays.equals(result, CommonResults.NULL)) {
            allDone = true;
        } else if (!Arrays.equals(result, Claims.NO_TASKS)) {
            notWon.add(SetAddress.isOk(result) ? TaskCalls.beaten(task) : task);
        }
        if (--unanswered == 0) {
            call.port.answer(
                    call.tag,
                    allDone ? CommonResults.NULL : Values.result(notWon.build().toArray()));
        }
    }
}
