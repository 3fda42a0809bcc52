package io.muster.state.compat;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Position;
import io.muster.state.records.CallRecord;
import io.muster.state.records.ResultPool;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PositionalClientTest {
    private final ResultPool results = new ResultPool();
    private final PositionalClient client = new PositionalClient(new byte[] {1}, results);
    private final CallRecord record = new CallRecord();

    @Test
    void recordsThatASplitTakesAreGone() {
        record.sequence = Position.LIMIT;
        record.set(CallRecord.LONG, 1);
        client.addRecord(record);

        assertThat(client.takeRecords()).hasSize(CallRecord.CELLS);
        assertThat(client.findRecord(Position.LIMIT, record)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 20, 768, 769, 100_000})
    void recordsAreKeptUntilACheckpointWhateverTheirNumber(int count) {
        SplittableRandom random = new SplittableRandom(count);
        for (long floor = 1; floor <= 3; floor++) {
            // One object's changes have consecutive numbers, and reads have any.
            long first = Position.LIMIT + random.nextLong(Position.LIMIT / 2);
            long[] numbers = LongStream.range(0, count)
                    .map(i -> i % 2 == 0 ? first + i : Position.LIMIT + random.nextLong(Position.LIMIT))
                    .toArray();
            for (long number : numbers) {
                assertThat(client.findRecord(number, record)).isFalse();
                record.sequence = number;
                record.fingerprint = ~number;
                record.setResult(new byte[100], results);
                client.addRecord(record);
            }

            assertThat(LongStream.of(numbers))
                    .allMatch(number -> client.findRecord(number, record) && record.fingerprint == ~number);
            long[] cells = client.copyRecords();
            assertThat(IntStream.range(0, client.recordCount())
                            .mapToLong(i -> cells[i * CallRecord.CELLS])
                            .sorted()
                            .toArray())
                    .isEqualTo(LongStream.of(numbers).sorted().toArray());

            client.takeFloor(floor);
            assertThat(LongStream.of(numbers)).noneMatch(number -> client.findRecord(number, record));
            assertThat(client.recordCount()).isZero();
            assertThat(results.bytes()).isZero();
        }
    }
}
