package io.muster.forest;

import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A table with its features cut into bins and its labels numbered, or for regression read as numbers. Every fifth row
 * is held out from training.
 */
public final class Dataset {
    private static final int MAX_BINS = 64;
    private static final int MAX_CLASSES = 1000;
    private static final int HELD_OUT_EVERY = 5;

    /** A row's bin for each feature, and the number of its label. In regression that is 0, and it has a target. */
    record Row(byte[] bins, int label, double target) {}

    private final List<Row> training = new ArrayList<>();
    private final List<Row> heldOut = new ArrayList<>();
    private final double[][] upperEdges;
    private final int classes;

    private Dataset(Table table, int classes, IntUnaryOperator label, IntToDoubleFunction target) {
        this.classes = classes;
        upperEdges = new double[table.rows().getFirst().length][];
        Arrays.setAll(upperEdges, feature -> edges(table, feature));
        for (int row = 0; row < table.rows().size(); row++) {
            (isHeldOut(row) ? heldOut : training)
                    .add(new Row(binsOf(table.rows().get(row)), label.applyAsInt(row), target.applyAsDouble(row)));
        }
    }

    public static Dataset forClassification(Table table) {
        requireRows(table);
        List<String> labels = table.labels().stream().distinct().sorted().toList();
        if (labels.size() < 2 || labels.size() > MAX_CLASSES) {
            throw new IllegalArgumentException("the label column must have 2 to " + MAX_CLASSES
                    + " different values, but has " + labels.size() + "; to predict a number, give --regression");
        }
        return new Dataset(
                table,
                labels.size(),
                row -> Collections.binarySearch(labels, table.labels().get(row)),
                _ -> 0);
    }

    /**
     * Targets are scaled, so that their sums do not overflow, and measured from the point of their range that is nearest
     * zero. Their mean would follow an outlier, and drown the others' differences.
     */
    public static Dataset forRegression(Table table) {
        requireRows(table);
        List<BigDecimal> numbers = table.labels().stream().map(BigDecimal::new).toList();
        BigDecimal origin = BigDecimal.ZERO.max(Collections.min(numbers)).min(Collections.max(numbers));
        double[] labels = numbers.stream()
                .mapToDouble(number ->
                        number.subtract(origin, MathContext.DECIMAL128).doubleValue())
                .toArray();
        double scale = Arrays.stream(labels).map(Math::abs).max().orElseThrow();
        if (scale == 0) {
            throw new IllegalArgumentException("the label column has only one value");
        }
        return new Dataset(table, 1, _ -> 0, row -> labels[row] / scale);
    }

    private static void requireRows(Table table) {
        int size = table.rows().size();
        if (size < HELD_OUT_EVERY) {
            throw new IllegalArgumentException("the data has " + size + " rows, and needs at least " + HELD_OUT_EVERY);
        }
    }

    public boolean isRegression() {
        return classes == 1;
    }

    List<Row> training() {
        return training;
    }

    List<Row> heldOut() {
        return heldOut;
    }

    int features() {
        return upperEdges.length;
    }

    int bins(int feature) {
        return upperEdges[feature].length + 1;
    }

    int classes() {
        return classes;
    }

    /** Tells apart data that two machines should not train on together. */
    long checksum() {
        CRC32C checksum = new CRC32C();
        for (Row row : training) {
            checksum.update(row.bins);
            checksum.update(ByteBuffer.allocate(12)
                    .putInt(row.label)
                    .putDouble(row.target)
                    .array());
        }
        return checksum.getValue();
    }

    @Override
    public String toString() {
        return training.size() + " training rows, " + features() + " features and "
                + (isRegression() ? "a numeric label" : classes + " classes");
    }

    private static boolean isHeldOut(int row) {
        return (row + 1) % HELD_OUT_EVERY == 0;
    }

    private static double[] edges(Table table, int feature) {
        double[] values = IntStream.range(0, table.rows().size())
                .filter(row -> !isHeldOut(row))
                .mapToDouble(row -> table.rows().get(row)[feature])
                .sorted()
                .toArray();
        return BinEdges.of(values, MAX_BINS);
    }

    private byte[] binsOf(double[] values) {
        byte[] bins = new byte[values.length];
        for (int feature = 0; feature < bins.length; feature++) {
            int found = Arrays.binarySearch(upperEdges[feature], values[feature]);
            bins[feature] = (byte) (found < 0 ? ~found : found);
        }
        return bins;
    }
}
