package io.muster.server.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.rendezvous.RefusedParty;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Operation;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Compares each Java list of the built-in methods' traits with {@code testing/method-traits.txt}. */
class MethodTraitsTest {
    private static final String NOT_DECLARED = "-";
    private static final Set<String> TAKING = Set.of("take", "poll", "receive", "acquire");

    /** Where the client's name differs from the table's. */
    private static final Map<String, String> CLIENTS_EFFECTS =
            Map.of("own", "CHANGE", "arrival", "ANONYMOUS_WAIT", "arrive", "ANONYMOUS_ARRIVAL");

    record Row(String type, String method, String effect, String handling, List<String> traits) {}

    private static List<Row> table() throws IOException {
        return Files.readAllLines(Path.of("../testing/method-traits.txt")).stream()
                .filter(line -> !line.startsWith("#"))
                .map(line -> List.of(line.split(" +", -1)))
                .map(words ->
                        new Row(words.get(0), words.get(1), words.get(2), words.get(3), words.subList(4, words.size())))
                .toList();
    }

    @Test
    void theTypesDeclareTheTablesMethodsWithItsEffects() throws IOException {
        List<String> declared = new ArrayList<>();
        BuiltInTypes.all()
                .forEach(type -> ((DeclaredType) type)
                        .methods()
                        .forEach((method, effect) -> declared.add(
                                type.name() + " " + method + " " + effect.name().toLowerCase(Locale.ROOT))));
        assertThat(table().stream()
                        .filter(row -> !row.effect.equals(NOT_DECLARED))
                        .map(row -> row.type + " " + row.method + " " + row.effect))
                .containsExactlyInAnyOrderElementsOf(declared);
    }

    @Test
    void clientsKnowWhichMethodsNeedVersion7() {
        assertThat(BuiltInTypes.all().stream()
                        .filter(type ->
                                !type.name().equals(LeaseCalls.RUN_CALLS)) // A Run explains that refusal itself.
                        .flatMap(type -> type.versions().keySet().stream().map(method -> type.name() + " " + method)))
                .containsExactlyInAnyOrderElementsOf(BuiltInMethods.SINCE_VERSION_7);
    }

    @ParameterizedTest
    @MethodSource("table")
    void theProtocolAndTheNodesKnowItsTraits(Row row) {
        assertThat(BuiltInMethods.isDeployed(row.type)).isFalse();
        assertThat(traitsOf(row.type, row.method)).containsExactlyInAnyOrderElementsOf(row.traits);
    }

    private static List<String> traitsOf(String type, String method) {
        ByteWriter out = new ByteWriter();
        CallHeader.unrecorded(out, CallHeader.UNRECORDED, CallHeader.DEFAULT_NAMESPACE);
        Operation.begin(out, type, "any", method);
        CallView call = new CallView().wrap(out.array(), 0, out.size());
        int placeOfOp = Operation.placeOfOp(type, method);
        return Map.of(
                        "waits",
                        BuiltInMethods.isWait(type, method),
                        "own-wait",
                        BuiltInMethods.mayWait(type, method) && !BuiltInMethods.isWait(type, method),
                        "op=" + placeOfOp,
                        placeOfOp >= 0,
                        "contributes",
                        RefusedParty.isContribution(call),
                        "requests-lease",
                        LeaseCalls.isRequest(call),
                        "holds-lease",
                        LeaseCalls.isOnLease(call) && !LeaseCalls.isNamedConfirm(call),
                        "records-item",
                        LeaseCalls.isNamedConfirm(call))
                .entrySet()
                .stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .toList();
    }

    @ParameterizedTest
    @MethodSource("table")
    void theClientAndTheRedisPortHandleItAsTheTableSays(Row row) {
        assertThat(clientsEffectOf(row))
                .isEqualTo(CLIENTS_EFFECTS.getOrDefault(
                        row.handling, row.handling.toUpperCase(Locale.ROOT).replace('-', '_')));
        assertThat(new CallTarget(1, row.type, row.method).takes()).isEqualTo(TAKING.contains(row.handling));
        if (!row.handling.equals("own")) {
            assertThat(BuiltInTypes.onlyReads(row.type, row.method)).isEqualTo(row.handling.equals("read"));
        }
    }

    /** The client keeps its list to itself. */
    private static String clientsEffectOf(Row row) {
        Class<?> effects = ReflectionSupport.tryToLoadClass("io.muster.client.engine.calls.MethodEffect")
                .toOptional()
                .orElseThrow();
        Method of = ReflectionSupport.findMethod(effects, "of", String.class, String.class, Object[].class)
                .orElseThrow();
        return ReflectionSupport.invokeMethod(of, null, row.type, row.method, new Object[0])
                .toString();
    }
}
