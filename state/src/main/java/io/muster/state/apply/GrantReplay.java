package io.muster.state.apply;

import io.muster.objects.compat.LogRules;
import io.muster.objects.leases.Lessor;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.Replies;
import io.muster.state.namespace.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * Answers a copy of a request for a lease. Its record holds only the number of the grant, so that an item which passes
 * from one dead waiter to the next is not kept once for each. The object has the rest for as long as the lease lasts.
 */
record GrantReplay(@Nullable StoredObject object, boolean isPoll, LogRules rules, Replies replies) implements Replies {
    @Override
    public void send(int origin, long tag, byte[] result) {
        if (result[0] == Status.OK.code() && Values.read(CommonResults.valueOf(result)) instanceof Long number) {
            send(origin, tag, number);
        } else {
            replies.send(origin, tag, result);
        }
    }

    @Override
    public void send(int origin, long tag, long number) {
        byte[] answer = object != null && object.live instanceof Lessor lessor
                ? lessor.answerAgain(number)
                : (rules.knowsDeletedLeases() ? Lessor.deleted() : Lessor.leaseLost()).result();
        // A delete ends only waits, so a poll asks again.
        replies.send(
                origin,
                tag,
                isPoll && answer[0] == Status.DELETED.code()
                        ? Lessor.leaseLost().result()
                        : answer);
    }
}
