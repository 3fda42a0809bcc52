package io.muster.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PollingTest {
    @Test
    void whatEndedTheWaitIsReturnedThoughItIsGoneAtTheNextLook() {
        Iterator<Optional<String>> looks = List.<Optional<String>>of(
                        Optional.empty(), Optional.of("healthy"), Optional.empty())
                .iterator();

        assertThat(Polling.find(Duration.ofMinutes(1), Duration.ZERO, looks::next))
                .contains("healthy");
        assertThat(Polling.find(Duration.ZERO, Duration.ZERO, Optional::empty)).isEmpty();
    }
}
