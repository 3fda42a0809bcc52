package io.muster.objects.rendezvous;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.objects.values.FakeHost;
import io.muster.objects.values.FakeHost.Reply;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Limits;
import io.muster.protocol.NdArray;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LiveAllreduceTest {
    private final FakeHost allreduce = new FakeHost(LiveAllreduce.TYPE);

    private Reply reduce(int parties, int party, long round, long... vector) {
        return allreduce.send("reduce", parties, party, round, "sum", vector);
    }

    private Reply contributeTogether(int parties, int... contributors) {
        Partial together = null;
        for (int party : contributors) {
            ByteWriter call = new ByteWriter();
            CallHeader.unrecorded(call, 0, 0);
            Operation.begin(call, "allreduce", "a", "contribute")
                    .raw(FakeHost.encode(parties, party, 0, "sum", new long[] {1L << party}));
            Partial one = Contributions.COMBINER.of(new CallView().wrap(call.array(), 0, call.size()));
            assertThat(together == null || together.absorb(one)).isTrue();
            together = together == null ? one : together;
        }
        ByteWriter out = new ByteWriter();
        together.writeTo(out);
        return allreduce.sendEncoded(Combiner.METHOD, out.toArray());
    }

    @Test
    void aPartyCountsOnceAndAllShareOneResult() {
        Reply observer = allreduce.send("total", 0);
        Reply first = reduce(3, 0, 0, 1, -2);
        Reply rerun = reduce(3, 0, 0, 1, -2);
        allreduce.call("contribute", 3, 2, 0, "sum", new long[] {10, 20});
        assertThat(allreduce.call("status"))
                .isEqualTo(Map.of("round", 0L, "parties", 3L, "waiting", 2L, "missing", List.of(1L)));
        allreduce.reload();

        Reply last = reduce(3, 1, 0, 100, 200);
        assertThat(last.value()).isEqualTo(new long[] {111, 218});
        assertThat(List.of(observer, first, rerun, reduce(3, 2, 0, 10, 20), allreduce.send("total", 0)))
                .allMatch(reply -> reply.result == last.result);
    }

    @Test
    void aFastPartysNextRoundNeverReachesASlowPartysTotal() {
        allreduce.call("contribute", 2, 0, 0, "max", 5);
        Reply ahead = allreduce.send("reduce", 2, 0, 1, "min", 9);
        assertThat(allreduce.call("reduce", 2, 1, 0, "max", 3)).isEqualTo(5L);
        assertThat(ahead.isWaiting()).isTrue();
        assertThat(allreduce.call("reduce", 2, 1, 1, "min", 4)).isEqualTo(4L);
        assertThat(ahead.value()).isEqualTo(4L);
    }

    @Test
    void aRepeatThatDiffersFailsOnlyItsCaller() {
        Reply first = reduce(2, 0, 0, 5);
        for (int finished = 0; finished < 2; finished++) {
            allreduce.reload();
            for (Object other : List.of(new long[] {6}, new long[] {5, 0}, new double[] {5}, 5)) {
                allreduce.assertRefused(Status.FAILED, "party 0 has already", "reduce", 2, 0, 0, "sum", other);
            }
            allreduce.assertRefused(Status.FAILED, "not the max of 2", "contribute", 2, 0, 0, "max", new long[] {5});
            allreduce.assertRefused(Status.FAILED, "not the allgather", "allgather", 2, 0, 0, new long[] {5});
            assertThat(reduce(2, 1, 0, 7).value()).isEqualTo(new long[] {12});
        }
        assertThat(first.value()).isEqualTo(new long[] {12});
        allreduce.assertRefused(Status.FAILED, "sum of 2 parties, not the sum of 9", "reduce", 9, 8, 0, "sum", 1);
        allreduce.assertRefused(Status.BAD_ARGUMENT, "PARTY must be from 0 to 2", "reduce", 3, 3, 0, "sum", 1);
    }

    @Test
    void aFirstContributionThatDoesNotFitFailsItsRoundForAll() {
        Map<String, Function<Integer, Reply>> mistakes = Map.of(
                "sum of 9 parties", round -> reduce(9, 8, round, 1),
                "a vector of 2 longs", round -> reduce(3, 1, round, 1, 2),
                "a vector of 1 doubles", round -> allreduce.send("contribute", 3, 1, round, "sum", new double[1]),
                "max of 3", round -> allreduce.send("reduce", 3, 1, round, "max", new long[1]),
                "allgather of 3", round -> allreduce.send("allgather", 3, 1, round, new long[1]));
        Reply inAnotherRound = reduce(3, 0, 50, 1);
        int round = 0;
        for (var mistake : mistakes.entrySet()) {
            Reply early = reduce(3, 0, ++round, 1);
            Reply culprit = mistake.getValue().apply(round);
            allreduce.reload();
            for (Reply reply : List.of(early, culprit, reduce(3, 2, round, 1), allreduce.send("total", round))) {
                assertThat(reply.status()).isEqualTo(Status.ABORTED);
                assertThat(reply.message())
                        .contains(mistake.getKey(), "but party 0 for the sum of 3 parties with a vector of 1 longs");
            }
        }
        assertThat(inAnotherRound.isWaiting()).isTrue();
    }

    @Test
    void anInvalidFirstContributionFailsItsRoundForAll() {
        Map<String, Function<Integer, Reply>> mistakes = Map.of(
                "PARTY must be from 0 to 2",
                round -> reduce(3, 3, round, 1),
                "PARTY must be an integer",
                round -> allreduce.send("reduce", 3, "1", round, "sum", new long[1]),
                "PARTIES must be an integer",
                round -> allreduce.send("reduce", 3.0, 1, round, "sum", new long[1]),
                "OP must be",
                round -> allreduce.send("reduce", 3, 1, round, "mean", new long[1]),
                "must be sent as int64",
                round -> allreduce.send("contribute", 3, 1, round, "sum", NdArray.of(new short[1], 1)),
                "bool has no sum",
                round -> allreduce.send("contribute", 3, 1, round, "sum", new boolean[1]),
                "only the root",
                round -> allreduce.send("broadcast", 3, 1, round, 0, "mine"));
        int round = 0;
        for (var mistake : mistakes.entrySet()) {
            Reply early = reduce(3, 0, ++round, 1);
            assertThat(mistake.getValue().apply(round).status()).isEqualTo(Status.BAD_ARGUMENT);
            assertThat(mistake.getValue().apply(++round).status()).isEqualTo(Status.BAD_ARGUMENT);
            allreduce.reload();
            for (Reply reply : List.of(early, reduce(3, 2, round, 1))) {
                assertThat(reply.status()).isEqualTo(Status.ABORTED);
                assertThat(reply.message()).contains(mistake.getKey());
            }
        }
    }

    @Test
    void aRoundCanBeFailedOnlyForAPartyThatHasNotCounted() {
        Reply waiting = reduce(3, 0, 0, 1);
        assertThat(allreduce.send("fail", 3, 0, 0, "too large").status()).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(waiting.isWaiting()).isTrue();
        assertThat(allreduce.send("fail", 3, 1, 0, "too large").message()).isEqualTo("too large");
        assertThat(waiting.message()).contains("party 1 was refused: too large");
    }

    @Test
    void onlyTheTotalMustFit() {
        Random random = new Random(2);
        Set<Status> seen = EnumSet.noneOf(Status.class);
        for (int round = 0; round < 600; round++) {
            int bits = round % 3 == 0 ? Integer.SIZE : Long.SIZE;
            BigInteger exact = BigInteger.ZERO;
            for (int party = 0; party < 6; party++) {
                long term = random.nextLong() >> (Long.SIZE - bits + random.nextInt(2));
                exact = exact.add(BigInteger.valueOf(term));
                allreduce.call("contribute", 6, party, round, "sum", inForm(round % 3, term));
                allreduce.reload();
            }
            Reply total = allreduce.send("total", round);
            seen.add(total.status());
            if (exact.bitLength() < bits) {
                assertThat(total.value()).isEqualTo(inForm(round % 3, exact.longValue()));
            } else {
                assertThat(total.message()).contains("total of round " + round + " does not fit " + bits);
            }
        }
        assertThat(seen).containsExactly(Status.OK, Status.OVERFLOW);
    }

    private static Object inForm(int form, long number) {
        return List.of(new int[] {0, (int) number}, new long[] {number, 0}, number)
                .get(form);
    }

    @Test
    void anOlderLogIsReplayedByItsOwnRules() {
        allreduce.rules = LogRules.VERSION_2;
        reduce(3, 0, 0, Long.MAX_VALUE);
        assertThat(reduce(3, 0, 0, 1, 2).isWaiting()).isTrue();
        allreduce.assertRefused(Status.FAILED, "sum of 3 parties, not the sum of 2", "reduce", 2, 1, 0, "sum", 1);
        allreduce.assertRefused(Status.BAD_ARGUMENT, "round 0, which holds", "reduce", 3, 1, 0, "sum", new long[2]);
        allreduce.assertRefused(Status.OVERFLOW, "round 0", "reduce", 3, 1, 0, "sum", new long[] {1});
        allreduce.rules = LogRules.CURRENT;
        reduce(3, 1, 0, 1);
        assertThat(reduce(3, 2, 0, -2).value()).isEqualTo(new long[] {Long.MAX_VALUE - 1});
        assertThat(reduce(3, 0, 0, Long.MAX_VALUE).status()).isEqualTo(Status.OK);
    }

    @Test
    void anAllgatherListsValuesOfAnyKindAndLengthByParty() {
        Reply first = allreduce.send("allgather", 3, 2, 0, new byte[] {1, 2, 3});
        allreduce.send("allgather", 3, 0, 0, null);
        allreduce.reload();
        allreduce.assertRefused(Status.FAILED, "party 2 has already", "allgather", 3, 2, 0, new byte[] {1, 2});
        assertThat(((List<?>) allreduce.call("allgather", 3, 1, 0, new double[] {0.5})).toArray())
                .isEqualTo(new Object[] {null, new double[] {0.5}, new byte[] {1, 2, 3}});
        assertThat(allreduce.send("allgather", 3, 0, 0, null).result).isSameAs(first.result);
    }

    @Test
    void anAllgatherThatIsTooLargeFailsForAll() {
        byte[] value = new byte[Limits.MAX_PAYLOAD_BYTES / 2];
        Reply first = allreduce.send("allgather", 2, 0, 0, value);
        assertThat(allreduce.send("allgather", 2, 1, 0, value).status()).isEqualTo(Status.TOO_LARGE);
        assertThat(first.message()).contains("together");
        assertThat(allreduce.object.bytes()).isLessThan(1000);
    }

    @Test
    void aBroadcastWaitsForAllAndHasOneRoot() {
        Reply root = allreduce.send("broadcast", 3, 1, 0, 1, "model");
        allreduce.send("broadcast", 3, 0, 0, 1);
        allreduce.reload();
        assertThat(root.isWaiting()).isTrue();
        allreduce.assertRefused(Status.BAD_ARGUMENT, "only the root", "broadcast", 3, 0, 0, 1, "mine");
        assertThat(List.of(allreduce.call("broadcast", 3, 2, 0, 1), root.value()))
                .containsOnly("model");

        Reply waiting = allreduce.send("broadcast", 3, 0, 1, 1);
        allreduce.send("broadcast", 3, 2, 1, 0);
        assertThat(waiting.message()).contains("from party 0", "from party 1");
    }

    @Test
    void aCallerCanSayWhichResultsToKeep() {
        allreduce.call("keep-from", 0);
        for (int round = 0; round < 100; round++) {
            reduce(1, 0, round, round);
        }
        allreduce.reload();
        reduce(1, 0, 100, 100);
        assertThat(allreduce.call("total", 0)).isEqualTo(new long[] {0});
        allreduce.call("keep-from", 99);
        allreduce.call("keep-from", 0);
        allreduce.assertRefused(Status.FAILED, "too old", "total", 98);
        assertThat(allreduce.call("total", 99)).isEqualTo(new long[] {99});
        assertThat(allreduce.object.bytes()).isLessThan(1000);
    }

    @Test
    void combinedContributionsCountWholeOrNotAtAll() {
        assertThat(contributeTogether(5, 0, 3).value()).isNull();
        assertThat(contributeTogether(5, 1, 3).status()).isEqualTo(Status.FAILED);
        assertThat(contributeTogether(5, 1, 1).status()).isEqualTo(Status.FAILED);
        assertThat(contributeTogether(6, 1, 2).status()).isEqualTo(Status.FAILED);
        contributeTogether(5, 1, 2, 4);
        assertThat(reduce(5, 4, 0, 1 << 4).status()).isEqualTo(Status.OK);
        assertThat(reduce(5, 4, 0, 1 << 3).status()).isEqualTo(Status.FAILED);
        assertThat(allreduce.call("total", 0)).isEqualTo(new long[] {31});
    }

    @Test
    void aForgottenRoundIsNeverBegunAgain() {
        Reply skipped = allreduce.send("total", 0);
        for (int round = 1; round <= 100; round++) {
            reduce(1, 0, round, new long[1000]);
        }
        allreduce.reload();
        assertThat(skipped.status()).isEqualTo(Status.FAILED);
        assertThat(allreduce.send("total", 37).status()).isEqualTo(Status.OK);
        allreduce.assertRefused(Status.FAILED, "round 36 is too old", "reduce", 1, 0, 36, "sum", 1);
        assertThat(allreduce.call("contribute", 1, 0, 36, "sum", 1)).isNull();
        allreduce.assertRefused(Status.FAILED, "too old", "total", 36);
    }

    @Test
    void largeTotalsAreKeptUpToABoundAndCounted() {
        double[] vector = new Random(1).doubles(1 << 20).toArray();
        for (int round = 0; round < 12; round++) {
            allreduce.call("contribute", 1, 0, round, "sum", vector);
        }
        assertThat(allreduce.object.bytes()).isBetween(56L << 20, 70L << 20);
    }

    @Test
    void aSumOfDoublesIsExactThroughASnapshotInManyParts() {
        Random random = new Random(1);
        List<double[]> vectors = Stream.generate(
                        () -> random.doubles(30_000, -1e9, 1e9).toArray())
                .limit(3)
                .toList();
        allreduce.call("contribute", 3, 0, 0, "sum", vectors.get(0));
        allreduce.call("contribute", 3, 1, 0, "sum", vectors.get(1));
        assertThat(allreduce.parts()).hasSizeGreaterThan(3);
        allreduce.reload();
        double[] total = (double[]) allreduce.call("reduce", 3, 2, 0, "sum", vectors.get(2));
        for (int i = 0; i < total.length; i += 97) {
            BigDecimal exact = BigDecimal.ZERO;
            for (double[] vector : vectors) {
                exact = exact.add(new BigDecimal(vector[i]));
            }
            assertThat(total[i]).isEqualTo(exact.doubleValue());
        }
    }

    @Test
    void anAbortEndsUnfinishedRoundsAndKeepsFinishedOnes() {
        reduce(1, 0, 0, 4);
        Reply waiting = reduce(2, 0, 1, 5);
        assertThat(allreduce.call("abort", "bad data")).isEqualTo(1L);
        assertThat(waiting.message()).contains("bad data");
        allreduce.assertRefused(Status.ABORTED, "bad data", "contribute", 2, 1, 1, "sum", 1);
        assertThat(allreduce.call("total", 0)).isEqualTo(new long[] {4});
    }
}
