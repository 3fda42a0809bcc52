package io.muster.simulation.oldmessages;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/**
 * A message between nodes, or a node's answer to the command line.
 *
 * @param kind its topic or the answer's name, and after a slash which of that topic's messages it is
 * @param fields each as {@code path=value}
 */
record Message(String kind, String hex, List<String> fields) {
    static List<Message> readAll(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .map(line -> List.of(line.split(" ", -1)))
                .map(words -> new Message(words.get(0), words.get(1), words.subList(2, words.size())))
                .toList();
    }

    static void writeAll(Collection<Message> messages, Path file) throws IOException {
        Files.write(
                file,
                messages.stream()
                        .map(each -> each.kind + " " + each.hex + " " + String.join(" ", each.fields))
                        .map(String::strip)
                        .sorted()
                        .distinct()
                        .toList());
    }

    @Override
    public String toString() {
        return kind;
    }
}
