package io.muster.forest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each table's label follows a plain rule, so a forest should come within a tenth of a perfect score. */
class UntypicalTablesTest {
    private final Random random = new Random(1);

    @Test
    void rareNegativesAreToldFromZero() {
        Table table = table(
                () -> new double[] {
                    random.nextDouble() < 0.012 ? -random.nextDouble() : Math.max(0, random.nextDouble() - 0.7)
                },
                row -> row[0] < 0 ? 25 : 0);
        assertThat(score(Dataset.forRegression(table))).isGreaterThan(0.9);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.5, 999})
    void rareValuesBesideACommonOneAreToldApart(double common) {
        Table table = table(
                () -> new double[] {random.nextDouble() < 0.012 ? random.nextDouble() : common},
                row -> row[0] > 0.7 ? 1 : 0);
        assertThat(score(Dataset.forRegression(table))).isGreaterThan(0.9);
    }

    @Test
    void constantFeaturesEndNoBranch() {
        Table table = table(() -> Arrays.copyOf(random.doubles(1).toArray(), 100), row -> row[0] > 0.7);
        assertThat(score(Dataset.forClassification(table))).isGreaterThan(0.9);
    }

    @Test
    void aFlagThatHasBeenUsedEndsNoBranch() {
        Table table = table(() -> new double[] {random.nextInt(2), random.nextDouble()}, row -> row[1]);
        assertThat(score(Dataset.forRegression(table))).isGreaterThan(0.9);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1e8, -1e15, 3.4e38})
    void outliersLeaveTheOtherRowsTheirTargets(double outlier) {
        Table table = table(() -> new double[] {random.nextInt(1, 9)}, row -> row[0]);
        for (int row = 0; row < 20; row++) {
            table.rows().get(row)[0] = 0;
            table.labels().set(row, Double.toString(outlier));
        }
        Recipe recipe = new Recipe(Dataset.forRegression(table), 1, 4, 1);
        Tree tree = recipe.seedling();
        for (int level = 0; level < recipe.depth(); level++) {
            tree = recipe.split(0, tree, recipe.count(0, tree, 0, 1));
        }
        for (Dataset.Row row : recipe.data().heldOut()) {
            Tree.Leaf leaf = tree.leaf(tree.route(row));
            assertThat(leaf.targetSum() / (double) leaf.weight()).isCloseTo(row.target(), withinPercentage(1e-6));
        }
        assertThat(recipe.data().heldOut().stream().map(tree::route).distinct()).hasSize(9);
    }

    private static Table table(Supplier<double[]> row, Function<double[], Object> label) {
        List<double[]> rows = Stream.generate(row).limit(20_000).toList();
        return new Table(
                rows,
                new ArrayList<>(rows.stream().map(label).map(String::valueOf).toList()));
    }

    private static double score(Dataset data) {
        return new Recipe(data, 5, 6, 1).trainInOneProcess(1).accuracy(data);
    }
}
