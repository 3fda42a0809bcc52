package io.muster.ext.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.Utf8;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Redis has only strings of bytes. This turns them into the values that other clients expect, and back unchanged. */
public final class Scalars {
    static final String NOT_A_FLOAT = "ERR value is not a valid float";
    static final String NOT_AN_INTEGER = "ERR value is not an integer or out of range";

    private static final double MOST_EXACT = 0x1p53;
    private static final int LONGEST_INTEGER = 20;
    private static final int LONGEST_KEYWORD = 128;
    private static final int LONGEST_DECIMAL = 400;
    private static final int DECIMAL_PLACES = 17;

    /** Valid UTF-8 on its way into an object. Decoding and encoding it again took a third of a large SET's time. */
    record Text(byte[] bytes) {}

    private Scalars() {}

    /** A command's name or an option, in lower case and cut to a length that an error can quote. */
    public static String keyword(byte[] word) {
        return new String(word, 0, Math.min(word.length, LONGEST_KEYWORD), UTF_8).toLowerCase(Locale.ROOT);
    }

    /** Null unless the bytes are valid UTF-8. */
    public static @Nullable String text(byte[] bytes) {
        return Utf8.isValid(bytes, 0, bytes.length) ? new String(bytes, UTF_8) : null;
    }

    public static long integer(byte[] bytes) {
        return integer(bytes, NOT_AN_INTEGER);
    }

    static long integer(byte[] bytes, String otherwise) {
        Long number = exactInteger(bytes);
        if (number == null) {
            throw new RedisError(otherwise);
        }
        return number;
    }

    /** A long if it prints as these very bytes, or else text if they are UTF-8, or else the bytes. */
    static Object toValue(byte[] bytes) {
        Long number = exactInteger(bytes);
        return number != null ? number : Utf8.isValid(bytes, 0, bytes.length) ? new Text(bytes) : bytes;
    }

    static byte @Nullable [] toBytes(@Nullable Object value) {
        if (value == null || value instanceof byte[]) {
            return (byte[]) value;
        } else if (value instanceof String || value instanceof Long) {
            return value.toString().getBytes(UTF_8);
        } else if (value instanceof Double number) {
            return format(number).getBytes(UTF_8);
        } else if (value instanceof Encoded encoded) {
            byte[] string = encoded.string();
            if (string != null) {
                return string;
            }
        }
        throw new RedisError("WRONGTYPE the value is not a string or a number: use MUSTER.CALL");
    }

    /** As {@link #toBytes}, for a value that is to be parsed. One that is too long for a number is not copied, and gives no digits. */
    static byte @Nullable [] digitsOf(@Nullable Object value) {
        return value instanceof Encoded encoded && encoded.stringLength() > LONGEST_DECIMAL
                ? new byte[0]
                : toBytes(value);
    }

    /** A stored value that an integer is to be added to, or 0 for none. */
    static long integerIn(@Nullable Object stored, String otherwise, LogRules rules) {
        if (stored instanceof Double number && Math.abs(number) > MOST_EXACT && rules.refusesRoundedIncrements()) {
            throw new RedisError(otherwise + ": it is a double above 2^53, whose last digits are rounded");
        }
        byte[] digits = digitsOf(stored);
        return digits == null ? 0 : integer(digits, otherwise);
    }

    /** Of what {@link #toBytes} gives, or 0 for null. */
    static int lengthOf(@Nullable Object value) {
        if (value instanceof Encoded encoded && encoded.stringLength() >= 0) {
            return encoded.stringLength();
        }
        byte[] bytes = toBytes(value);
        return bytes == null ? 0 : bytes.length;
    }

    static String format(double number) {
        if (Double.isFinite(number)) {
            return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
        }
        return Double.isNaN(number) ? "nan" : number > 0 ? "inf" : "-inf";
    }

    static long sum(long held, long amount) {
        try {
            return Math.addExact(held, amount);
        } catch (ArithmeticException e) {
            throw overflow();
        }
    }

    static RedisError overflow() {
        return new RedisError("ERR increment or decrement would overflow");
    }

    /**
     * Adds to a stored value or to none. The sum is a double, so that other clients can merge into it. It is text only if
     * nothing else can hold all of its digits, and no double is being added to.
     *
     * @param otherwise the error for a value that is no number
     */
    static Object sum(@Nullable Object stored, Supplier<BigDecimal> given, String otherwise, LogRules rules) {
        byte[] digitsHeld = digitsOf(stored);
        BigDecimal held = digitsHeld == null ? BigDecimal.ZERO : decimal(digitsHeld, otherwise);
        BigDecimal amount = given.get();
        boolean staysDouble =
                rules.keepsDoublesWhenAdding() && (stored instanceof Double || (stored == null && isDouble(amount)));
        BigDecimal sum =
                staysDouble ? held.add(amount) : held.add(amount).setScale(DECIMAL_PLACES, RoundingMode.HALF_EVEN);
        if (Double.isInfinite(sum.doubleValue())) {
            throw new RedisError("ERR increment would produce NaN or Infinity");
        }
        String digits = sum.stripTrailingZeros().toPlainString();
        return staysDouble || format(sum.doubleValue()).equals(digits) ? sum.doubleValue() : digits;
    }

    private static boolean isDouble(BigDecimal number) {
        return Double.isFinite(number.doubleValue())
                && BigDecimal.valueOf(number.doubleValue()).compareTo(number) == 0;
    }

    static BigDecimal decimal(byte[] bytes) {
        return decimal(bytes, NOT_A_FLOAT);
    }

    /** Length and exponent are bounded, as either could make a sum take minutes. */
    static BigDecimal decimal(byte[] bytes, String otherwise) {
        if (bytes.length > LONGEST_DECIMAL) {
            throw new RedisError(otherwise);
        }
        BigDecimal number;
        try {
            number = new BigDecimal(new String(bytes, ISO_8859_1));
        } catch (NumberFormatException e) {
            throw new RedisError(otherwise);
        }
        if (Math.abs((long) number.scale()) > LONGEST_DECIMAL) {
            throw new RedisError(otherwise);
        }
        return number;
    }

    private static @Nullable Long exactInteger(byte[] bytes) {
        if (bytes.length == 0 || bytes.length > LONGEST_INTEGER) {
            return null;
        }
        boolean negative = bytes[0] == '-';
        long number = 0;
        for (int i = negative ? 1 : 0; i < bytes.length; i++) {
            number = 10 * number + (negative ? '0' - bytes[i] : bytes[i] - '0');
        }
        // Printing it again finds everything else: other characters, leading zeros and overflow.
        return Arrays.equals(Long.toString(number).getBytes(UTF_8), bytes) ? number : null;
    }
}
