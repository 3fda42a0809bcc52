package io.muster.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuditTallyTest {
    private static final List<Integer> THREE = List.of(0, 1, 2);

    /** Node 0 is the primary. The findings are by node. */
    private static int[] outvoted(List<Integer> voters, long... findings) {
        AuditTally tally = new AuditTally(1);
        IntStream.range(0, findings.length).forEach(node -> tally.add(node, findings[node]));
        return IntStream.range(0, findings.length)
                .filter(node -> tally.outvotes(node, voters, 0))
                .toArray();
    }

    @Test
    void aLearnerHasNoVote() {
        assertThat(outvoted(THREE, 7, 7, 8, 8)).containsExactly(2, 3);
        assertThat(outvoted(List.of(0), 7, 8)).containsExactly(1);
        assertThat(outvoted(List.of(0, 1, 5), 7, 8, 8)).isEmpty();
    }

    @Test
    void withoutAMajorityOneVoterYieldsToThePrimaryIfTheRestAreAQuorum() {
        assertThat(outvoted(THREE, 7, 8, 9)).containsExactly(2);
        assertThat(outvoted(List.of(0, 1, 2, 3), 7, 8, 8, 7)).containsExactly(2);
        assertThat(outvoted(THREE, 7, 8)).isEmpty();
        assertThat(outvoted(List.of(0, 1), 7, 8)).isEmpty();
    }
}
