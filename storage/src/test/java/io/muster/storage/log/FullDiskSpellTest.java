package io.muster.storage.log;

import static io.muster.storage.log.FullDiskSpell.CLEAR_LOOKS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullDiskSpellTest {
    private final FullDiskSpell spell = new FullDiskSpell();

    @Test
    void snapshotsThatAreGivenUpAndBegunAgainMakeOneSpell() {
        assertThat(endsIn(2 * CLEAR_LOOKS, false)).isZero();
        assertThat(spell.begins()).isTrue();
        assertThat(endsIn(2 * CLEAR_LOOKS, true)).isZero();
        for (int snapshot = 0; snapshot < CLEAR_LOOKS; snapshot++) {
            assertThat(endsIn(5, false)).isZero();
            assertThat(spell.begins()).isFalse();
        }

        assertThat(endsIn(2 * CLEAR_LOOKS, false)).isOne();
        assertThat(spell.begins()).isTrue();
    }

    private long endsIn(int looks, boolean isWaitingForRoom) {
        return IntStream.range(0, looks)
                .filter(_ -> spell.ends(isWaitingForRoom))
                .count();
    }
}
