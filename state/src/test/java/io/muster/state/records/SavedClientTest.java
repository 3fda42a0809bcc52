package io.muster.state.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Values;
import io.muster.state.table.SavedItem;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavedClientTest {
    private final ResultPool results = new ResultPool();

    @ParameterizedTest
    @ValueSource(longs = {0, -1, 300, Long.MIN_VALUE})
    void aNumberHasOneDigestWhetherItWasRecordedAsSuchOrAsBytes(long number) {
        long asNumber = digestOf(record -> record.set(CallRecord.LONG, number));
        assertThat(digestOf(record -> record.setResult(Values.result(number), results)))
                .isEqualTo(asNumber);
        assertThat(digestOf(record -> record.setResult(Values.result(number + 1), results)))
                .isNotEqualTo(asNumber);
    }

    private long digestOf(Consumer<CallRecord> result) {
        CallRecord record = new CallRecord();
        record.sequence = 1;
        result.accept(record);
        Client client = Client.of(CallHeader.NAMED, new byte[] {1}, results);
        client.addRecord(record);
        SavedItem saved = client.save(0);
        for (boolean more = true; more; ) {
            more = saved.writeNext(new ByteWriter(), (_, _) -> {});
        }
        return saved.digest();
    }
}
