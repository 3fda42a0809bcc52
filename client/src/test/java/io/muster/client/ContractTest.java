package io.muster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.types.Contract;
import io.muster.client.types.SharedType;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ContractTest {
    @SharedType("box")
    public interface Box {
        long add(long amount);

        double mean();

        boolean isOpen();

        String label();
    }

    private final Contract contract = Contract.of(Box.class);

    @Test
    void aFunctionThatReturnsItsCallsResultIsCaptured() {
        List<Function<Box, ?>> functions = List.of(box -> box.add(1), Box::mean, Box::isOpen, Box::label);
        assertThat(functions.stream()
                        .map(each -> contract.capture(Box.class, each).method()))
                .containsExactly("add", "mean", "isOpen", "label");
    }

    @Test
    void oneThatWorksOnTheResultIsRefused() {
        List<Function<Box, ?>> functions = List.of(
                box -> box.add(1) * 100,
                box -> box.add(1) > 0,
                box -> box.mean() / 2,
                box -> !box.isOpen(),
                box -> "the " + box.label());
        functions.forEach(each -> assertThatThrownBy(() -> contract.capture(Box.class, each))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("thenApply"));
    }
}
