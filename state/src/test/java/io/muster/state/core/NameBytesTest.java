package io.muster.state.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NameBytesTest {
    @Test
    void everyByteOfANameCountsAtEveryLength() {
        byte[] call = new byte[50];
        new Random(1).nextBytes(call);
        for (int length = 0; length < 42; length++) {
            byte[] name = Arrays.copyOfRange(call, 3, 3 + length);
            assertThat(NameBytes.equal(name, call, 3, length)).isTrue();
            assertThat(NameBytes.equal(name, call, 3, length + 1)).isFalse();
            for (int at = 0; at < length; at++) {
                name[at]++;
                assertThat(NameBytes.equal(name, call, 3, length)).isFalse();
                name[at]--;
            }
        }
    }
}
