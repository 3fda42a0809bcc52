package io.muster.state.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallHeader;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordsTest {
    private final ResultPool results = new ResultPool();
    private final Client records = Client.of(CallHeader.NAMED, new byte[] {1}, results);
    private final CallRecord record = new CallRecord();

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 3", "1, 700", "5, 2", "5, 300", "900, 50", "900, 5000"})
    void keepsEveryRecordFromTheFloorUpInWhateverOrderTheyCome(int disorder, int kept) {
        SplittableRandom random = new SplittableRandom(disorder + kept);
        TreeSet<Long> expected = new TreeSet<>();
        for (long next = 0; next < 8000; next++) {
            long sequence = next + random.nextInt(disorder);
            assertThat(records.findRecord(sequence, record)).isEqualTo(expected.contains(sequence));
            if (expected.add(sequence)) {
                record.sequence = sequence;
                record.setResult(resultOf(sequence), results);
                records.addRecord(record);
            } else {
                assertThat(results.get(record.value).bytes()).isEqualTo(resultOf(sequence));
            }
            if (random.nextInt(1 + kept / 4) == 0) {
                records.raiseFloor(next - random.nextInt(kept / 2, kept + 1));
                expected.headSet(records.floor()).clear();
            }
            if (next % 97 == 0) {
                long[] cells = records.copyRecords();
                assertThat(IntStream.range(0, records.recordCount())
                                .mapToObj(i -> cells[i * CallRecord.CELLS])
                                .toList())
                        .isEqualTo(expected.stream().toList());
                assertThat(expected).allMatch(each -> records.findRecord(each, record) && record.sequence == each);
            }
        }
        records.raiseFloor(Long.MAX_VALUE);
        assertThat(records.recordCount()).isZero();
        assertThat(results.bytes()).isZero();
    }

    private static byte[] resultOf(long sequence) {
        return ByteBuffer.allocate(CallRecord.MAX_PACKED + 1).putLong(sequence).array();
    }
}
