package io.muster.node.outlier;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UploadsTest {
    @Test
    void timeInWhichSeveralNodesTookUploadsCountsOnce() {
        Uploads uploads = new Uploads();
        uploads.add(100, 200);
        uploads.add(300, 400);
        uploads.add(600, 700);
        uploads.add(150, 350);

        assertThat(uploads.millisBetween(0, 1000)).isEqualTo(400);
        assertThat(uploads.millisBetween(380, 610)).isEqualTo(30);
        assertThat(uploads.millisBetween(400, 600)).isZero();
    }
}
