import io.muster.client.types.*;

@SharedType("stepper") interface Stepper { long next(); }

/** It has a static array. */
class Steps implements Stepper {
    static final long[] STEP = {5};

    long total;

    public long next() { return total += STEP[0]; }
}
