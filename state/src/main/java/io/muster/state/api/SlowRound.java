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
 * @param commitMillis from then to the end, plus the outage or the reporting node's longest wait for a commit before then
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
        Map<String, String> troubles,
        Causes causes) {
    /**
     * What version 6 does not keep.
     *
     * @param outageMillis for how long the group's clock stood still as a group gives it, and for how long the group could take no
     *     calls once a node has reported it
     * @param holdUps how some of the last holders held their tasks up
     */
    public record Causes(long outageMillis, Map<String, String> holdUps) {
        public static final Causes NONE = new Causes(0, Map.of());
    }

    /** A commit that takes this long counts toward the round that it ends. Only the primary knows of it, so replicas then differ. */
    public static final long LATE_COMMIT_MILLIS = 500;

    /** For each namespace. */
    public static final int KEPT = 10;

    public static final Comparator<SlowRound> SLOWEST_FIRST = Comparator.comparingLong(round -> -round.millis);

    private static final int NAME_CHARACTERS = 200;

    public SlowRound reported(
            long unixMillis, long committing, long uploading, long outage, Map<String, String> found) {
        Map<String, String> holdUps = new TreeMap<>();
        causes.holdUps.forEach((holder, how) -> holdUps.put(shortened(holder), how));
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
                Math.min(millis, commitMillis + committing),
                uploading,
                unixMillis,
                found,
                new Causes(outage, holdUps));
    }

    public SlowRound with(Causes other) {
        return new SlowRound(
                namespace,
                type,
                object,
                round,
                millis,
                last,
                lateMillis,
                commitMillis,
                uploadMillis,
                endedAt,
                troubles,
                other);
    }

    public long beganAt() {
        return endedAt - millis;
    }

    /** Whether the other is a report of the same round, by a replica that did not know that its last commit was late. */
    public boolean addsLateCommitTo(SlowRound other) {
        return round == other.round
                && object.equals(other.object)
                && millis - other.millis >= LATE_COMMIT_MILLIS
                && Math.abs(beganAt() - other.beganAt()) < LATE_COMMIT_MILLIS / 2;
    }

    /** A group's next primary reports the rounds again, with its own clock and troubles. */
    public boolean isSameRoundAs(SlowRound other) {
        return round == other.round && millis == other.millis && object.equals(other.object);
    }

    private void write(ByteWriter out) {
        out.varint(namespace)
                .text(type)
                .text(object)
                .varint(round)
                .signed(millis)
                .varint(last.size());
        last.forEach(each -> Values.write(out, each));
        writeTexts(
                troubles,
                out.signed(lateMillis).signed(commitMillis).signed(uploadMillis).signed(endedAt));
    }

    private static SlowRound read(ByteReader in) {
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
                in.map(ByteReader::text, ByteReader::text),
                Causes.NONE);
    }

    /** The causes come last, where version 6 does not look, and only if there are any. */
    public static byte[] encode(List<SlowRound> rounds) {
        ByteWriter out = new ByteWriter().varint(rounds.size());
        rounds.forEach(round -> round.write(out));
        if (rounds.stream().anyMatch(round -> !round.causes.equals(Causes.NONE))) {
            rounds.forEach(round -> writeTexts(round.causes.holdUps, out.signed(round.causes.outageMillis)));
        }
        return out.toArray();
    }

    public static List<SlowRound> decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        List<SlowRound> rounds = in.list(SlowRound::read);
        return in.hasMore()
                ? rounds.stream()
                        .map(round -> round.with(new Causes(in.signed(), in.map(ByteReader::text, ByteReader::text))))
                        .toList()
                : rounds;
    }

    /** Reads no causes. */
    public static List<SlowRound> decodeAsVersion6(byte[] bytes) {
        return new ByteReader(bytes).list(SlowRound::read);
    }

    private static void writeTexts(Map<String, String> texts, ByteWriter out) {
        out.varint(texts.size());
        new TreeMap<>(texts).forEach((key, text) -> out.text(key).text(text));
    }

    private static String shortened(String name) {
        return name.codePointCount(0, name.length()) <= NAME_CHARACTERS
                ? name
                : name.substring(0, name.offsetByCodePoints(0, NAME_CHARACTERS)) + "...";
    }
}
