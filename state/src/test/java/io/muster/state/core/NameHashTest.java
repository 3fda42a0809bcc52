package io.muster.state.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.NameHash;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NameHashTest {
    private static final String LETTERS = "abcxyz019/{}é";

    @Test
    void aClientFindsTheSlotThatTheNodesDo() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 20_000; i++) {
            StringBuilder name = new StringBuilder();
            int letters = i % 2 == 0 ? LETTERS.length() : LETTERS.indexOf('{');
            for (int left = 1 + random.nextInt(i % 2 == 0 ? 64 : 128); left > 0; left--) {
                name.append(LETTERS.charAt(random.nextInt(letters)));
            }
            assertThat(NameHash.slotOf(name.toString())).as("%s", name).isEqualTo(Slots.ofName(name.toString()));
        }
    }

    @Test
    void aLongNameIsLeftToTheNodes() {
        assertThat(NameHash.slotOf("x".repeat(129))).isEqualTo(NameHash.UNKNOWN);
    }
}
