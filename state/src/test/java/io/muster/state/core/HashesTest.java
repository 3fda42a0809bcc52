package io.muster.state.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashesTest {
    @ParameterizedTest
    @ValueSource(ints = {511, 512, 300_000})
    void manyBytesHashAlikeWhereverTheyLieAndApartOnceAnyChanges(int length) {
        byte[] bytes = new byte[length + 7];
        new Random(length).nextBytes(bytes);
        long hash = Hashes.ofMany(bytes, 7, length);
        assertThat(Hashes.ofMany(Arrays.copyOfRange(bytes, 7, bytes.length), 0, length))
                .isEqualTo(hash);

        Set<Long> seen = new HashSet<>(Set.of(hash));
        for (int at = bytes.length - 1; at >= 7; at -= 1 + length / 500) {
            bytes[at] ^= 1;
            assertThat(seen.add(Hashes.ofMany(bytes, 7, length)))
                    .as("byte %d", at)
                    .isTrue();
            bytes[at] ^= 1;
        }
    }
}
