package io.muster.cli.admin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.node.status.Absence;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainStallTest {
    private static final List<Absence> NO_DISK = List.of(new Absence(0, Absence.Cause.NO_DISK_FOR_REFILL));

    @Test
    void onlyALastingLackOfRoomEndsTheWait() {
        DrainStall stall = new DrainStall(FourNodes.LAST, 0);
        stall.check(FourNodes.withAbsences(4, List.of()), SECONDS.toNanos(100));
        stall.check(FourNodes.withAbsences(2, NO_DISK), SECONDS.toNanos(200));
        stall.check(FourNodes.withAbsences(4, NO_DISK), SECONDS.toNanos(220));

        assertThatThrownBy(() -> stall.check(FourNodes.withAbsences(4, NO_DISK), SECONDS.toNanos(240)))
                .hasMessageContainingAll("is blocked", "its disk has no room");
    }
}
