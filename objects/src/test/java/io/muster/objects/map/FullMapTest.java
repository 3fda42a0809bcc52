package io.muster.objects.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.values.FakeHost;
import io.muster.objects.values.Key;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import org.junit.jupiter.api.Test;

class FullMapTest {
    private final FakeHost host = new FakeHost(LiveMap.TYPE);

    @Test
    void aMapThatIsPastItsLimitTakesWhatAddsNothingInEveryFormOfTheValue() {
        host.call("merge", "merged", new long[] {1, 1});
        host.call("put", "as a snapshot gives it", new long[] {1, 1});
        // One array under many keys weighs as much as that many arrays.
        Object ballast = StoredValues.of(Values.result(new byte[1 << 20]));
        for (int i = 0; i < Entries.MAX_WEIGHT >> 20; i++) {
            Key key = Key.read(new ByteReader(new ByteWriter().text("k" + i).toArray()), "a key");
            ((Entries) host.object).replace(key, null, ballast);
        }

        for (String key : new String[] {"merged", "as a snapshot gives it"}) {
            host.call("merge", key, new long[] {1, 2});
            assertThat(host.call("get", key)).isEqualTo(new long[] {2, 3});
        }
        assertThat(host.send("merge", "new", 1).status()).isEqualTo(Status.TOO_LARGE);
    }
}
