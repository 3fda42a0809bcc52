package io.muster.state;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.named;
import static io.muster.state.Caller.step;

import io.muster.protocol.CallView;
import io.muster.state.core.Room;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Logs of version 1 hold folds, which must run or be refused on a replay just as they were at first. */
class LegacyFoldsTest extends MergesAsOneStory {
    @Test
    void membersMayBeOfSeveralKinds() {
        assertLeavesTheStateOfSingleCalls(
                generated(1, 3).floor(2).stamp(7),
                generated(1, 2),
                named("a", 9).floor(4),
                step("a", "x"));
        assertRefused(named("b", 1), generated(1, 2));
        assertRefused(named("b", 1), generated(2, 1).stamp(1L << 40));
    }

    @Override
    List<Object> combine(Caller... callers) {
        List<Envelope> members = new ArrayList<>();
        for (Caller caller : callers) {
            CallView logged = members.isEmpty() ? merge(caller, callers.length) : caller.call("map", MAP, "merge");
            long fingerprint = Envelope.fingerprintOf(merge(caller, 1));
            members.add(new Envelope().wrap(1, ++lastTag, fingerprint, logged.bytes(), 0, logged.end()));
        }
        group.state.allow(Room.OF_VERSION_1);
        if (!group.state.applyFold(CallLists.of(members), group.full, group.inbox)) {
            return List.of();
        }
        return members.stream().map(member -> group.answer(member.tag())).toList();
    }
}
