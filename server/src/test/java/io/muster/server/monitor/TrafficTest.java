package io.muster.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrafficTest {
    @ParameterizedTest
    @CsvSource({
        "counter, add, 1",
        "barrier, await, 0",
        "run:calls, put, 1",
        "run:calls, collect, 0",
        "run:calls, next, 0",
        "run:calls, finish-next, 0"
    })
    void onlyCallsThatDoNotWaitAreTimed(String type, String method, long samples) {
        byte[] call = Operation.begin(new ByteWriter(), type, "name", method).toArray();
        Traffic traffic = new Traffic();
        var meter = traffic.newMeter();

        meter.ended(meter.began(new CallView().wrapOperation(call, 0, call.length)), Status.OK);

        assertThat(Arrays.stream(traffic.totals()).skip(1).sum()).isEqualTo(samples);
    }
}
