package io.muster.types;

import io.muster.client.types.Contract;
import io.muster.protocol.NdArray;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the declared types of one type's fields, parameters and results show before any call. */
final class Declarations {
    private final List<Field> fields;
    private final List<Class<?>> records;

    /** Each declared type must have a conversion, and so does not contain itself. */
    Declarations(Contract contract, List<Field> fields) {
        this.fields = fields;
        Stream<Type> sent = contract.methods().values().stream()
                .map(Contract.Signature::method)
                .flatMap(Declarations::typesOf);
        records = Stream.concat(sent, fields.stream().map(Field::getGenericType))
                .flatMap(Declarations::within)
                .<Class<?>>mapMulti((type, found) -> {
                    if (type instanceof Class<?> plain && plain.isRecord()) {
                        found.accept(plain);
                    }
                })
                .distinct()
                .toList();
    }

    /** Those that are stored or sent. */
    List<Class<?>> records() {
        return records;
    }

    @Nullable
    String flaw(JarLoader loader) {
        Stream<@Nullable String> ofRecords = records.stream().map(record -> {
            RecordCode code = loader.codeOf(record);
            String flaw = code == null ? null : code.flaw();
            return flaw == null ? null : "the record " + record.getName() + " is stored or sent, but " + flaw;
        });
        Stream<String> ofSets = fields.stream()
                .filter(field -> within(field.getGenericType()).anyMatch(Declarations::isSetWithArrays))
                .map(field -> field.getDeclaringClass().getName() + "." + field.getName()
                        + ": a Set cannot hold arrays, as they can change: keep them in a List or a Map");
        return Stream.concat(ofRecords, ofSets)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Whether a field is declared to hold a set with a container in it. */
    boolean hasContainersInSets() {
        return fields.stream()
                .flatMap(field -> within(field.getGenericType()))
                .filter(Declarations::isSet)
                .flatMap(set -> within(set).skip(1))
                .anyMatch(part -> part instanceof ParameterizedType || part == Object.class);
    }

    private static boolean isSetWithArrays(Type type) {
        return isSet(type)
                && within(type).anyMatch(part -> part == NdArray.class || (part instanceof Class<?> c && c.isArray()));
    }

    private static boolean isSet(Type type) {
        return type instanceof ParameterizedType generic && Set.class.isAssignableFrom((Class<?>) generic.getRawType());
    }

    private static Stream<Type> typesOf(Method method) {
        return Stream.concat(
                Arrays.stream(method.getGenericParameterTypes()), Stream.of(method.getGenericReturnType()));
    }

    /** The type, and those of its items and components at any depth. */
    private static Stream<Type> within(Type type) {
        Stream<Type> parts = switch (type) {
            case ParameterizedType generic -> Arrays.stream(generic.getActualTypeArguments());
            case Class<?> record
            when record.isRecord() ->
                Arrays.stream(record.getRecordComponents()).map(RecordComponent::getGenericType);
            default -> Stream.empty();
        };
        return Stream.concat(Stream.of(type), parts.flatMap(Declarations::within));
    }
}
