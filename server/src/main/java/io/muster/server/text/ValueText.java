package io.muster.server.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Values as they are typed and printed on the command line and the Redis port. */
public final class ValueText {
    private static final Pattern INTEGER = Pattern.compile("[-+]?\\d+");
    private static final Pattern NUMBER =
            Pattern.compile("[-+]?((\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?|Infinity)|NaN");
    private static final Pattern NOT_ZERO = Pattern.compile("[-+0.]*+[1-9]");
    private static final Pattern JSON_START = Pattern.compile("[\\[{\"]|(true|false|null)\\z");
    private static final Pattern COMMA = Pattern.compile(",");
    private static final String BYTES_PREFIX = "base64:";
    static final String SPARSE_PREFIX = "sparse:";

    /** Stands in for the elements that would show a sparse vector to be one of doubles. */
    static final String NO_DOUBLES = "float64";

    /** These take an array's short form, as does a value to compare with. Elsewhere it could be meant as text. */
    private static final Set<String> TAKING_NUMBERS =
            Set.of("map merge", "map merge-and-get", "allreduce reduce", "allreduce contribute");

    private static final Set<String> STORING_VALUES = Set.of("value", "map", "queue");

    /** A number takes many times its digits while it is parsed. */
    private static final int MAX_LISTED_ELEMENTS = 2 << 20;

    /** It reads numbers as bare ones are read. */
    private static final ObjectMapper JSON = JsonText.MAPPER
            .copy()
            .registerModule(new SimpleModule().addDeserializer(Number.class, new JsonDeserializer<>() {
                @Override
                public Number deserialize(JsonParser parser, DeserializationContext context) throws IOException {
                    return number(parser.getText());
                }
            }));

    private ValueText() {}

    /** Throws {@link IllegalArgumentException} for text that starts like a form and does not keep to it. */
    public static @Nullable Object parse(String text) {
        if (isNumber(text)) {
            return number(text);
        } else if (text.startsWith(BYTES_PREFIX)) {
            return Base64.getDecoder().decode(text.substring(BYTES_PREFIX.length()));
        } else if (text.startsWith(SPARSE_PREFIX)) {
            return sparse(text.substring(SPARSE_PREFIX.length()));
        } else if (JSON_START.matcher(text).lookingAt()) {
            return json(text);
        }
        return vectorOrText(text);
    }

    /** About the most heap that {@link #parse} needs beyond a few copies of the text. It may count punctuation in strings. */
    public static long heapBytesToParse(String text) {
        if (!text.startsWith("[")
                && !text.startsWith("{")
                && !text.startsWith(SPARSE_PREFIX)
                && !ArrayText.isArray(text)) {
            return Math.min((long) Long.BYTES * text.length(), 2L * Long.BYTES * MAX_LISTED_ELEMENTS);
        }
        return text.chars()
                .mapToLong(character -> switch (character) {
                    case '{' -> 288;
                    case '[', ':' -> 128;
                    case '=', ',' -> 64;
                    default -> 0;
                })
                .sum();
    }

    /** Splits the text anew for each pass, since millions of parts would not fit the heap together. */
    private static Object vectorOrText(String text) {
        long count = isNumbers(text) ? COMMA.splitAsStream(text).count() : 0;
        if (count > MAX_LISTED_ELEMENTS) {
            throw new IllegalArgumentException("a vector in text has at most " + MAX_LISTED_ELEMENTS + " elements");
        }
        return count == 0 ? text : vector(() -> COMMA.splitAsStream(text).map(ValueText::number));
    }

    private static boolean isNumbers(String text) {
        return !text.endsWith(",") && COMMA.splitAsStream(text).allMatch(ValueText::isNumber);
    }

    /** Whether it would be read as another value, or as an option. */
    private static boolean needsQuotes(String text) {
        return Stream.of(BYTES_PREFIX, SPARSE_PREFIX, "--").anyMatch(text::startsWith)
                || JSON_START.matcher(text).lookingAt()
                || ArrayText.isArray(text)
                || isNumbers(text);
    }

    /** As {@link #parse}, for the argument at this index of a method. */
    public static @Nullable Object parseArgument(String type, String method, int index, String text) {
        if ((index == 0 || method.equals("get-all")) && isAlwaysText(type, method, text)) {
            return text;
        }
        boolean isExpectedValue = method.equals("compare-and-set")
                && (type.equals("map") ? index == 1 : type.equals("value") && index == 0);
        return ArrayText.isArray(text) && (isExpectedValue || TAKING_NUMBERS.contains(type + " " + method))
                ? ArrayText.parse(text)
                : parse(text);
    }

    /** In the shortest form that is read as the same value. */
    public static String format(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case String text when needsQuotes(text) -> JsonText.line(text);
            case long[] longs when longs.length < 2 -> formatInJson(value);
            case double[] doubles when doubles.length < 2 -> formatInJson(value);
            case long[] longs -> commas(Arrays.stream(longs).boxed());
            case double[] doubles -> commas(Arrays.stream(doubles).boxed());
            case byte[] bytes -> BYTES_PREFIX + Base64.getEncoder().encodeToString(bytes);
            case SparseLongs _, SparseDoubles _ -> NumberListText.of(value).whole();
            case List<?> _, Map<?, ?> _ -> formatInJson(value);
            default -> NdArray.isArray(value) ? ArrayText.format(NdArray.from(value)) : value.toString();
        };
    }

    /** The same, unless the method has gathered values in a list or a map of its own, which nobody writes back. */
    public static String formatResult(String type, String method, @Nullable Object result) {
        boolean isStoredValue =
                STORING_VALUES.contains(type) && !method.equals("receive") && !method.endsWith(LeaseCalls.MANY);
        return !isStoredValue && (result instanceof List || result instanceof Map)
                ? JsonText.line(toJson(result))
                : format(result);
    }

    private static String formatInJson(Object value) {
        return JsonText.line(TaggedJson.writeExactly(value));
    }

    /** The value as it is to be written in JSON, with tags for the kinds that JSON lacks. */
    public static @Nullable Object toJson(@Nullable Object value) {
        return TaggedJson.write(value);
    }

    static boolean isNumber(String text) {
        return NUMBER.matcher(text).matches();
    }

    /** A map's key and the reason for an abort are text even if they look like something else. */
    private static boolean isAlwaysText(String type, String method, String firstWord) {
        return switch (type + " " + method) {
            case "map merge-all" -> false;
            case "map page", "map keys" -> !firstWord.equals("null") && !firstWord.equals("\"null\"");
            case "barrier abort", "tasks abort", "allreduce abort" -> true;
            default -> type.equals("map");
        };
    }

    static Number number(String text) {
        if (!INTEGER.matcher(text).matches()) {
            double number = Double.parseDouble(text);
            if (Double.isInfinite(number)
                    ? !text.endsWith("Infinity")
                    : number == 0 && NOT_ZERO.matcher(text).lookingAt()) {
                throw new IllegalArgumentException(
                        text + " is out of a double's range (as text, write it in JSON's quotes)");
            }
            return number;
        }
        try {
            return Long.valueOf(text);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(text + " overflows a 64-bit integer", e);
        }
    }

    static Object vector(Supplier<Stream<Number>> numbers) {
        return numbers.get().allMatch(Long.class::isInstance)
                ? numbers.get().mapToLong(Number::longValue).toArray()
                : numbers.get().mapToDouble(Number::doubleValue).toArray();
    }

    static Object sparse(String text) {
        String[] parts = text.split("[:,=]", -1);
        if (parts.length == 2 && parts[1].equals(NO_DOUBLES) && sparse(parts[0]) instanceof SparseLongs empty) {
            return new SparseDoubles(empty.length(), new int[0], new double[0]);
        }
        if (parts.length % 2 == 0 || !Arrays.stream(parts).allMatch(NUMBER.asMatchPredicate())) {
            throw new IllegalArgumentException("a sparse vector is written sparse:LENGTH:INDEX=VALUE,INDEX=VALUE");
        }
        int length = Integer.parseInt(parts[0]);
        int count = parts.length / 2;
        int[] indices = IntStream.range(0, count)
                .map(i -> Integer.parseInt(parts[2 * i + 1]))
                .toArray();
        Object values = vector(() -> IntStream.range(0, count).mapToObj(i -> number(parts[2 * i + 2])));
        return values instanceof long[] longs
                ? new SparseLongs(length, indices, longs)
                : new SparseDoubles(length, indices, (double[]) values);
    }

    private static @Nullable Object json(String text) {
        try {
            return TaggedJson.read(JSON.readValue(text, Object.class));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("an argument is not valid JSON: " + e.getOriginalMessage(), e);
        }
    }

    private static String commas(Stream<?> items) {
        return items.map(String::valueOf).collect(Collectors.joining(","));
    }
}
