package io.muster.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.replication.FakeGroup.Host;
import io.muster.replication.Message.Append;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two forces with no disk in common make two histories, of which only one may survive (D5). */
class RepeatedForceTest {
    private static final List<Integer> FIRST_HISTORY = List.of(1, 2, 3, 10);
    private static final List<Integer> SECOND_HISTORY = List.of(1, 8, 9, 10);

    @ParameterizedTest
    @MethodSource("seeds")
    void theLaterForceWins(long seed) {
        for (boolean wiped : List.of(true, false)) {
            FakeGroup group = forceTwice(seed, wiped, 0, 0);
            assertThat(historyOnceAllAreBack(group)).isEqualTo(SECOND_HISTORY);
        }
    }

    /** The first history may win, and the group may then need another force. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aClockThatStandsStillOrGoesBackMergesNothing(long seed) {
        long unset = -1_800_000_000;
        for (FakeGroup group : List.of(forceTwice(seed, true, unset, unset), forceTwice(seed, true, 0, -3600))) {
            group.host(2).restartProcess();
            group.run(3000);
            if (group.leaders().isEmpty()) {
                assertThat(group.hosts.subList(0, 2)).allMatch(host -> host.superseded);
                group.host(1).forceRecovery();
                assertThat(historyOnceAllAreBack(group)).isEqualTo(FIRST_HISTORY);
            } else {
                assertThat(historyOnceAllAreBack(group)).isEqualTo(SECOND_HISTORY);
            }
        }
    }

    @Test
    void aLeaderElectedAfterHearingOfTheOtherErasTermIsStillToldApart() {
        FakeGroup group = forceTwice(1, true, 0, -3600);
        Host absent = group.host(2);
        group.leaders()
                .getFirst()
                .replica
                .observeTerm(absent.copyDisk().hardState().term());
        group.run(3000);
        assertThat(historyOnceAllAreBack(group)).isEqualTo(SECOND_HISTORY);
        assertThat(absent.superseded).isTrue();
    }

    @Test
    void aContradictionWithinOneEraStopsTheReplica() {
        Replica replica = forceTwice(1, true, 0, 0).host(0).replica;
        long term = replica.term() + 1;
        Append other = new Append(term, new Position(term, replica.commit()), List.of(), 0, 0, 0, 0, 1, true);
        assertThatThrownBy(() -> replica.receive(2, other)).hasMessageContaining("every committed entry");
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, 0, 1_800_000_000, Long.MAX_VALUE})
    void erasRiseWhateverTheClockSays(long epochSecond) {
        SplittableRandom random = new SplittableRandom(1);
        long term = (3L << 40) + 5; // As version 0.1.0 stored it after three forces.
        for (int force = 0; force < 1000; force++) {
            long next = Eras.open(term, epochSecond, random);
            assertThat(next).isGreaterThan(term);
            assertThat(Eras.of(next)).isGreaterThan(Eras.of(term));
            term = next;
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20);
    }

    /** The first force goes on without A and the second without C, and B forgets the first in between. */
    private static FakeGroup forceTwice(long seed, boolean wiped, long firstClockError, long secondClockError) {
        FakeGroup group = new FakeGroup(3, seed);
        Host a = group.host(0);
        Host b = group.host(1);
        Host c = group.host(2);
        commit(group, 1);
        FakeGroup.Disk old = b.copyDisk();
        Runnable forget = wiped ? b::wipe : () -> b.putBack(old);

        a.stop();
        forget.run();
        b.start();
        b.forceRecovery(firstClockError);
        group.run(3000);
        commit(group, 2, 3);

        c.stop();
        forget.run();
        b.start();
        a.restartProcess();
        group.run(1000);
        b.forceRecovery(secondClockError);
        group.run(3000);
        commit(group, 8, 9);
        return group;
    }

    private static List<Integer> historyOnceAllAreBack(FakeGroup group) {
        Host absent = group.host(2);
        absent.restartProcess();
        group.run(3000);
        commit(group, 10);
        group.leaders().getFirst().replica.leader().handOver(absent.id);
        group.run(1000);
        assertThat(group.hosts).extracting(Host::committed).containsOnly(absent.committed());
        return absent.committed();
    }

    private static void commit(FakeGroup group, int... values) {
        for (int value : values) {
            group.leaders().getFirst().propose(value);
            group.run(300);
        }
    }
}
