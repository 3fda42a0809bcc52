package io.muster.state;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.named;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.state.api.GroupState;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CombinedCallsTest extends MergesAsOneStory {
    private static final Combiner COMBINER = BuiltInTypes.all().stream()
            .filter(type -> type.name().equals("map"))
            .findFirst()
            .orElseThrow()
            .combiner();

    @Test
    void membersMustBeOfOneKind() {
        assertRefused(named("a", 1), generated(1, 1));
    }

    @Override
    List<Object> combine(Caller... callers) {
        List<Envelope> members = members(callers);
        return apply(members) == GroupState.Combined.RAN
                ? members.stream().map(member -> group.answer(member.tag())).toList()
                : List.of();
    }

    private List<Envelope> members(Caller... callers) {
        List<Envelope> members = new ArrayList<>();
        for (Caller caller : callers) {
            CallView whole = merge(caller, 1);
            long fingerprint = Envelope.fingerprintOf(whole);
            members.add(new Envelope().wrap(1, ++lastTag, fingerprint, whole.bytes(), 0, whole.argumentsOffset()));
        }
        return members;
    }

    private GroupState.Combined apply(List<Envelope> members) {
        Partial total = COMBINER.of(merge(named("any", 1), 1));
        for (int i = 1; i < members.size(); i++) {
            assertThat(total.absorb(COMBINER.of(merge(named("any", 1), 1)))).isTrue();
        }
        ByteWriter out = new ByteWriter();
        total.writeTo(out);
        return group.state.applyCombined(CallLists.of(members), new ByteReader(out.toArray()), group.full, group.inbox);
    }
}
