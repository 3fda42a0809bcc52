package io.muster.state.apply;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.state.Caller;
import io.muster.state.Replica;
import io.muster.state.core.Slots;
import java.util.BitSet;

/** The two steps of a task's writes to one object, for tests to take. */
public abstract class StagingStory {
    protected static final long BATCH = 77;
    protected static final String NAME = Replica.nameIn(true, "}odd{");
    protected static final String SLOT = Integer.toString(Slots.ofName(NAME));

    protected long batch = BATCH;
    protected long turn;
    protected Replica replica = new Replica();

    /** Whether the arguments of the writes that are staged are those of combined calls. */
    protected boolean stagesTotals;

    /** Whether their home has found that the merges that are staged follow a delete. */
    protected boolean stagesAfterDelete;

    protected static CallView write(String type, String method, Object... arguments) {
        return Caller.reader().call(type, NAME, method, arguments);
    }

    /** They are one task's. */
    protected Object stage(CallView... writes) {
        return stage(false, writes);
    }

    protected Object stage(boolean ofDifferentTasks, CallView... writes) {
        CallView head = Caller.logged().call("$range", SLOT, Staging.STAGE, batch, turn, new byte[] {'t'}, 1);
        ByteWriter out = new ByteWriter().raw(head.bytes());
        for (CallView write : writes) {
            if (stagesAfterDelete) {
                new CheckedKeys(true, new BitSet()).writeTo(out);
            }
            int begun = Staging.beginWrite(out, stagesTotals, ofDifferentTasks);
            out.raw(write.bytes(), write.operationOffset(), write.end() - write.operationOffset());
            out.endSection(begun);
        }
        return replica.call(new CallView().wrap(out.array(), 0, out.size()));
    }

    protected Object apply(Object ticket) {
        return replica.call(Caller.logged().call("$range", SLOT, Staging.APPLY, batch, turn, ticket));
    }
}
