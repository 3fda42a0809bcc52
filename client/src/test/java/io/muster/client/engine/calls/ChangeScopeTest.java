package io.muster.client.engine.calls;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeScopeTest {
    @ParameterizedTest
    @CsvSource({"counter,add,false", "allreduce,contribute,false", "ledger,add,true", "ledger,contribute,true"})
    void onlyBuiltInTypesChangesAreKnownToCommute(String type, String method, boolean keepsOrder) {
        ChangeScope change = ChangeScope.of(type, method, new Object[] {1});

        assertThat(change.mustFollow(change)).isEqualTo(keepsOrder);
    }
}
