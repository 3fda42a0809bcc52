package io.muster.server.text;

import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.NdArray;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Arrays with their type and shape: as the text {@code float32:2x2:1,2,3,4}, where one dimension needs no shape, and as
 * the JSON {@code {"$array": "float32", "shape": [2, 2], "elements": [1, 2, 3, 4]}}.
 */
final class ArrayText {
    private static final String TYPE = "$array";
    private static final String SHAPE = "shape";
    private static final String ELEMENTS = "elements";

    private ArrayText() {}

    static boolean isArray(String text) {
        return text.indexOf(':') > 0 && typeNamed(text.substring(0, text.indexOf(':'))) != null;
    }

    static boolean isArray(Map<?, ?> json) {
        return json.containsKey(TYPE);
    }

    static Object parse(String text) {
        String[] parts = text.split(":", 3);
        List<String> elements = split(parts[parts.length - 1], ",");
        return build(parts[0], parts.length == 3 ? split(parts[1], "x") : null, elements);
    }

    static Object parse(Map<?, ?> json) {
        if (json.size() == 3
                && json.get(SHAPE) instanceof List<?> shape
                && json.get(ELEMENTS) instanceof List<?> items) {
            return build(String.valueOf(json.get(TYPE)), shape, items);
        }
        throw new IllegalArgumentException("an array in JSON has \"$array\", and the lists \"shape\" and \"elements\"");
    }

    static String format(NdArray array) {
        return inPieces(array).whole();
    }

    static NumberListText inPieces(NdArray array) {
        return inPieces(array.layout(), i -> elementAt(array, i));
    }

    static Object elementAt(NdArray array, int i) {
        return array.type().isSmallInteger() ? smallAt(array, i) : Array.get(array.elements(), i);
    }

    static NumberListText inPieces(Layout layout, IntFunction<Object> element) {
        int[] shape = layout.shape();
        String sizes = Arrays.stream(shape).mapToObj(String::valueOf).collect(Collectors.joining("x", "", ":"));
        return new NumberListText(
                layout.type() + ":" + (shape.length == 1 ? "" : sizes),
                layout.length(),
                i -> String.valueOf(element.apply(i)));
    }

    static Map<String, Object> toJson(NdArray array) {
        Map<String, Object> json = new LinkedHashMap<>();
        json.put(TYPE, array.type().toString());
        json.put(SHAPE, array.shape());
        json.put(
                ELEMENTS,
                array.type().isSmallInteger()
                        ? IntStream.range(0, array.layout().length())
                                .map(i -> smallAt(array, i))
                                .toArray()
                        : array.elements());
        return json;
    }

    private static int smallAt(NdArray array, int i) {
        return Array.getInt(array.elements(), i)
                & (array.type().min() < 0 ? -1 : (int) array.type().max());
    }

    private static Object build(String typeName, @Nullable List<?> sizes, List<?> items) {
        ElementType type = typeNamed(typeName);
        if (type == null) {
            throw new IllegalArgumentException(
                    "an array holds one of " + Arrays.toString(ElementType.values()) + ", not " + typeName);
        }
        Object elements = type.newArray(items.size());
        for (int i = 0; i < items.size(); i++) {
            Array.set(elements, i, element(type, String.valueOf(items.get(i))));
        }
        if (sizes == null && !type.isSmallInteger()) {
            return elements;
        }
        int[] shape = sizes == null
                ? new int[] {items.size()}
                : sizes.stream()
                        .mapToInt(size -> (Integer) element(ElementType.INT32, String.valueOf(size)))
                        .toArray();
        return NdArray.withLayout(Layout.of(type, shape), elements);
    }

    private static @Nullable Object small(ElementType type, int value) {
        if (value < type.min() || value > type.max()) {
            return null;
        }
        return type.width() == 1 ? (Object) (byte) value : (Object) (short) value;
    }

    private static Object element(ElementType type, String text) {
        try {
            Object element = switch (type) {
                case BOOL -> text.matches("true|1") ? Boolean.TRUE : text.matches("false|0") ? Boolean.FALSE : null;
                case INT8, UINT8, INT16, UINT16 -> small(type, Integer.parseInt(text));
                case INT32 -> Integer.valueOf(text);
                case INT64 -> Long.valueOf(text);
                case FLOAT32 -> ValueText.isNumber(text) ? Float.valueOf(text) : null;
                case FLOAT64 -> ValueText.isNumber(text) ? Double.valueOf(text) : null;
            };
            if (element != null
                    && (text.endsWith("Infinity") || !element.toString().endsWith("Infinity"))) {
                return element;
            }
        } catch (NumberFormatException e) {
            throw notOfType(type, text);
        }
        throw notOfType(type, text);
    }

    private static IllegalArgumentException notOfType(ElementType type, String text) {
        return new IllegalArgumentException("in an array, '" + text + "' is not of the type " + type);
    }

    private static @Nullable ElementType typeNamed(String name) {
        return Arrays.stream(ElementType.values())
                .filter(type -> type.toString().equals(name))
                .findFirst()
                .orElse(null);
    }

    private static List<String> split(String text, String separator) {
        return text.isEmpty() ? List.of() : List.of(text.split(separator, -1));
    }
}
