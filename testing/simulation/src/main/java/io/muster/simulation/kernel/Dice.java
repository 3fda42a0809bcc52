package io.muster.simulation.kernel;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The only source of chance in a run. Each part splits off its own, so that one part's draws don't shift another's. */
public final class Dice implements RandomGenerator {
    private final SplittableRandom random;

    public Dice(long seed) {
        this.random = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return random.nextLong();
    }

    public Dice split() {
        return new Dice(nextLong());
    }

    public boolean chance(double probability) {
        return probability > 0 && nextDouble() < probability;
    }

    /** From {@code least} to {@code most}, both included. */
    public int between(int least, int most) {
        return nextInt(least, most + 1);
    }

    /** A number from a range in which each order of magnitude is equally likely. */
    public long spread(long least, long most) {
        return (long) (least * StrictMath.pow((double) most / least, nextDouble()));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(nextInt(choices.size()));
    }

    public int oneOf(int... choices) {
        return choices[nextInt(choices.length)];
    }
}
