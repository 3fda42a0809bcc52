package io.muster.state.api;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * One round of a barrier or an allreduce, or one set of tasks, with what may explain its time.
 *
 * @param last the parties or holders that came last, the very last first
 * @param lateMillis by how much that one came after half had
 * @param commitMillis from then to the end, plus the reporting node's longest wait for a commit before then
 * @param uploadMillis for how much of the rest large calls were arriving, as the reporting node saw it
 * @param endedAt in cluster time as a group gives it, and in Unix time once a node has reported it
 * @param troubles what was wrong with nodes meanwhile, by their addresses
 */
public record SlowRound(
        long namespace,
        String type,
        String object,
        long round,
        long millis,
        List<Object> last,
        long lateMillis,
        long commitMillis,
        long uploadMillis,
        long endedAt,
        Map<String, String> troubles) {
    /** For each namespace. */
    public static final int KEPT = 10;

    public static final Comparator<SlowRound> SLOWEST_FIRST = Comparator.comparingLong(round -> -round.millis);

    private static final int NAME_CHARACTERS = 200;

    public SlowRound reported(long unixMillis, long committing, long uploading, Map<String, String> found) {
        return new SlowRound(
                namespace,
                type,
                shortened(object),
                round,
                millis,
                last.stream()
                        .map(each -> each instanceof String name ? shortened(name) : each)
                        .toList(),
                lateMillis,
                commitMillis + committing,
                uploading,
                unixMillis,
                found);
    }

    /** A group's next primary reports the rounds again, with its own clock and troubles. */
    public boolean isSameRoundAs(SlowRound other) {
        return round == other.round && millis == other.millis && object.equals(other.object);
    }

    public void write(ByteWriter out) {
        out.varint(namespace)
                .text(type)
                .text(object)
                .varint(round)
                .signed(millis)
                .varint(last.size());
        last.forEach(each -> Values.write(out, each));
        out.signed(lateMillis)
                .signed(commitMillis)
                .signed(uploadMillis)
                .signed(endedAt)
                .varint(troubles.size());
        new TreeMap<>(troubles).forEach((address, trouble) -> out.text(address).text(trouble));
    }

    public static SlowRound read(ByteReader in) {
        return new SlowRound(
                in.varint(),
                in.text(),
                in.text(),
                in.varint(),
                in.signed(),
                in.list(_ -> Objects.requireNonNullElse(Values.read(in), "")),
                in.signed(),
                in.signed(),
                in.signed(),
                in.signed(),
                in.map(ByteReader::text, ByteReader::text));
    }

    public static byte[] encode(List<SlowRound> rounds) {
        ByteWriter out = new ByteWriter().varint(rounds.size());
        rounds.forEach(round -> round.write(out));
        return out.toArray();
    }

    public static List<SlowRound> decode(byte[] bytes) {
        return new ByteReader(bytes).list(SlowRound::read);
    }

    private static String shortened(String name) {
        return name.codePointCount(0, name.length()) <= NAME_CHARACTERS
                ? name
                : name.substring(0, name.offsetByCodePoints(0, NAME_CHARACTERS)) + "...";
    }
}
