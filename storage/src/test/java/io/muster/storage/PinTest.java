package io.muster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Versions;
import io.muster.storage.memory.EarlierRelease;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder has the previous release's format until that is raised, and this release's from then on. */
class PinTest {
    private static final int LATER_KEY = -200;

    private Machine machine = new Machine(1, 300);

    @Test
    void aFolderStaysThePreviousReleasesThroughRollsAndRestarts() {
        machine.start();
        Model written = new Workload(machine, new Model()).run(200).settle();

        assertThat(Model.of(machine.reboot())).isEqualTo(written);
        assertThat(machine.trial.isOn()).isFalse();
        assertThat(canGoBack()).isTrue();
    }

    @Test
    void aRaisedFormatOutlivesTheSegmentThatFirstHadIt() {
        machine.start();
        machine.store.raiseFormat(Versions.CURRENT);
        machine.settle();
        String first = machine.files("log-").getLast();
        machine.reboot();
        new Workload(machine, new Model()).run(1000).settle();
        machine.reboot();

        assertThat(machine.files("log-")).doesNotContain(first);
        assertThat(machine.store.format()).isEqualTo(Versions.CURRENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCrashAtAnyStepLosesNothingAndUndoesNoFormatThatWasReported(boolean losesPower) {
        boolean wasReported = false;
        int step = 0;
        for (; !wasReported; step++) {
            machine = new Machine(step, 300);
            machine.start();
            Model written = new Workload(machine, new Model()).run(50).settle();
            machine.disk.haltAfter(step);
            machine.store.raiseFormat(Versions.CURRENT);
            machine.settle();
            wasReported = machine.store.format() == Versions.CURRENT;

            machine.disk.crashProcess();
            if (losesPower) {
                machine.disk.losePower();
            }
            boolean couldGoBack = canGoBack();
            assertThat(wasReported && couldGoBack).isFalse();
            assertThat(Model.of(machine.start())).isEqualTo(written);
            assertThat(machine.store.format()).isEqualTo(couldGoBack ? Versions.VERSION_6 : Versions.CURRENT);
        }
        assertThat(step).isGreaterThan(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePreviousReleaseRefusesAFolderThatHoldsAWriteFromAfterTheRaise(boolean losesPower) {
        boolean isKept = false;
        for (int step = 0; !isKept; step++) {
            machine = new Machine(step, 300);
            machine.start();
            new Workload(machine, new Model()).run(50).settle();
            machine.disk.haltAfter(step);
            machine.store.raiseFormat(Versions.CURRENT);
            machine.store.saveRecord(LATER_KEY, new byte[1]);
            machine.settle();
            machine.disk.crashProcess();
            if (losesPower) {
                machine.disk.losePower();
            }
            boolean couldGoBack = canGoBack();

            isKept = machine.start().records().containsKey(LATER_KEY);
            assertThat(isKept && couldGoBack).isFalse();
        }
    }

    private boolean canGoBack() {
        return EarlierRelease.startsOn(machine.disk, Versions.PREVIOUS);
    }
}
