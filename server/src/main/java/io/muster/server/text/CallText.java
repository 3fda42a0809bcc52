package io.muster.server.text;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A call on one line, as TYPE NAME METHOD [ARG...]. A word that is a JSON string, list or map may hold spaces. */
public record CallText(String type, String name, String method, List<@Nullable Object> arguments) {
    private static final int NAMES = 3;

    /** Throws {@link IllegalArgumentException} for a line that does not keep to the form. */
    public static CallText parse(String line) {
        List<String> words = words(line);
        if (words.size() < NAMES) {
            throw new IllegalArgumentException("it is not TYPE NAME METHOD [ARG...], so send it to stderr");
        }
        String type = words.get(0);
        String method = words.get(2);
        List<@Nullable Object> arguments = IntStream.range(0, words.size() - NAMES)
                .<@Nullable Object>mapToObj(i -> {
                    String word = words.get(NAMES + i);
                    return isQuoted(word) ? ValueText.parse(word) : ValueText.parseArgument(type, method, i, word);
                })
                .toList();
        String name = words.get(1);
        return new CallText(type, isQuoted(name) ? String.valueOf(ValueText.parse(name)) : name, method, arguments);
    }

    private static boolean isQuoted(String word) {
        return word.startsWith("\"");
    }

    private static List<String> words(String line) {
        char[] text = line.toCharArray();
        List<String> words = new ArrayList<>();
        for (int from = 0; from < text.length; from++) {
            if (!Character.isWhitespace(text[from])) {
                int end = from + lengthOfJson(text, from);
                while (end < text.length && !Character.isWhitespace(text[end])) {
                    end++;
                }
                words.add(line.substring(from, end));
                from = end;
            }
        }
        return words;
    }

    /** It is 0 for what only begins like JSON, as the name {@code {tag}sum} does. */
    private static int lengthOfJson(char[] text, int from) {
        if ("\"[{".indexOf(text[from]) < 0) {
            return 0;
        }
        try (JsonParser parser = JsonText.MAPPER.createParser(text, from, text.length - from)) {
            parser.nextToken();
            parser.skipChildren().finishToken();
            return (int) parser.currentLocation().getCharOffset();
        } catch (IOException e) {
            return 0;
        }
    }
}
