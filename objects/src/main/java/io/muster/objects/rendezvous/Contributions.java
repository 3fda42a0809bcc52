package io.muster.objects.rendezvous;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.muster.objects.compat.LogRules;
import io.muster.objects.compat.OldArrays;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.objects.core.Roster;
import io.muster.objects.core.RoundPart;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Addend;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.Pages;
import io.muster.objects.vectors.RunningTotal;
import io.muster.objects.vectors.Sums;
import io.muster.objects.vectors.Total;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one or more parties contribute to a round of an allreduce: who they are, and the total of their vectors. */
final class Contributions implements Partial, Contribution, RoundPart {
    private static final byte[] REDUCE = "reduce".getBytes(UTF_8);
    private static final byte[] CONTRIBUTE = "contribute".getBytes(UTF_8);

    /** A home cannot know the mark that its total will get, so it combines only what every served version takes. */
    private static final LogRules AT_HOMES = LogRules.VERSION_6;

    static final Combiner COMBINER = new Combiner() {
        @Override
        public @Nullable Partial of(CallView call) {
            boolean waits = call.method().is(REDUCE);
            if (!waits && !call.method().is(CONTRIBUTE)) {
                return null;
            }
            try {
                ByteReader in = call.arguments();
                return readOne(new Arguments("", in), waits, AT_HOMES).toCombine();
            } catch (Refusal | MalformedException e) {
                return null;
            }
        }

        @Override
        public Partial read(byte[] bytes, int offset, int length) {
            try {
                return readCombined(new ByteReader(bytes, offset, length), AT_HOMES)
                        .toCombine();
            } catch (Refusal e) {
                throw new MalformedException("bad combined contributions: " + e.getMessage());
            }
        }
    };

    private final Target target;

    // It has the first where it is applied, and the second on its way there.
    private @Nullable Addend addend;
    private @Nullable RunningTotal total;

    /** For each member, its party and then its fingerprint. A party that has been run twice may be there twice. */
    private long[] contributors;

    private int members;

    /** A lone call's vector, while that is applied. */
    private @Nullable ByteReader vector;

    /** All that the calls have in common. */
    record Target(long round, int parties, Merge merge, Layout layout, boolean waits) {}

    private Contributions(Target target, long[] contributors, Addend addend) {
        this.target = target;
        this.contributors = contributors;
        this.addend = addend;
        members = contributors.length / 2;
    }

    static Contributions readOne(Arguments arguments, boolean waits, LogRules rules) {
        int parties = (int) arguments.integer("PARTIES", 1, Roster.MAX_PARTIES);
        int party = (int) arguments.integer("PARTY", 0, parties - 1);
        long round = arguments.round();
        Merge merge = arguments.merge();
        ByteReader vector = arguments.at("VECTOR");
        int start = vector.position();
        Addend operand = rules.sumsOfRounds().readOperand(vector);
        long fingerprint = Contribution.fingerprintOf(vector, start);
        arguments.end();
        arguments.checkFits(merge, operand.layout());
        if (merge == Merge.SUM && operand.layout().type().isSmallInteger() && rules.refusesNarrowSumsOfRounds()) {
            throw arguments.bad(
                    "a sum of " + operand.layout().type() + " is int64, so its terms must be sent as int64");
        }
        Target target = new Target(round, parties, merge, operand.layout(), waits);
        Contributions one = new Contributions(target, new long[] {party, fingerprint}, operand.mergedBy(merge));
        one.vector = new ByteReader(vector.array(), start, vector.position() - start);
        return one;
    }

    /** Reads what {@link #writeTo} wrote. */
    static Contributions readCombined(ByteReader in, LogRules rules) {
        Merge merge = Merge.read(in);
        long round = in.varint();
        int parties = in.upTo(Roster.MAX_PARTIES);
        boolean waits = in.bool();
        long[] contributors = new long[2 * in.count()];
        for (int at = 0; at < contributors.length; at += 2) {
            contributors[at] = in.upTo(parties - 1);
            contributors[at + 1] = rules.hasFingerprints() ? in.i64() : NO_FINGERPRINT;
        }
        if (round < 0 || contributors.length == 0) {
            throw new MalformedException("combined contributions need a round and a party");
        }
        Addend total = rules.sumsOfRounds().readTotal(merge, in);
        return new Contributions(new Target(round, parties, merge, total.layout(), waits), contributors, total);
    }

    @Override
    public void writeTo(ByteWriter out) {
        writeParties(out);
        total().writeTo(out);
    }

    /** The same for those that were read from a log, whose total may be in an older format. */
    void writeAsApplied(ByteWriter out) {
        writeParties(out);
        Sums.PACKED.writeTotal(requireNonNull(addend).toAccumulator(), 0, true, out);
    }

    private void writeParties(ByteWriter out) {
        target.merge
                .writeTo(out)
                .varint(target.round)
                .varint(target.parties)
                .bool(target.waits)
                .varint(members);
        for (int member = 0; member < members; member++) {
            out.varint(party(member)).i64(fingerprint(member));
        }
    }

    @Override
    public Target target() {
        return target;
    }

    Addend addend() {
        return Objects.requireNonNull(addend);
    }

    private Partial toCombine() {
        total = new RunningTotal((Total) addend());
        addend = null;
        vector = null;
        return this;
    }

    private RunningTotal total() {
        return Objects.requireNonNull(total);
    }

    static String nameOf(Merge merge) {
        return switch (merge) {
            case SUM -> "sum";
            case MIN -> "min";
            case MAX -> "max";
        };
    }

    @Override
    public long round() {
        return target.round;
    }

    @Override
    public Terms terms() {
        return new Terms(target.parties, nameOf(target.merge), target.layout);
    }

    @Override
    public int parties() {
        return target.parties;
    }

    @Override
    public boolean waits() {
        return target.waits;
    }

    @Override
    public int party(int member) {
        return (int) contributors[2 * member];
    }

    @Override
    public long unpackedFingerprint() {
        return vector == null ? NO_FINGERPRINT : OldArrays.checksumOf(vector, 0);
    }

    @Override
    public long fingerprint(int member) {
        return contributors[2 * member + 1];
    }

    @Override
    public long growthOnAbsorbing(Partial partial) {
        return partial instanceof Contributions other && total().canAbsorb(other.total())
                ? total().growthOnAbsorbing(other.total())
                : 0;
    }

    @Override
    public boolean absorb(Partial partial, Pages pages) {
        if (!(partial instanceof Contributions other)
                || !target.equals(other.target)
                || !total().canAbsorb(other.total())) {
            return false;
        }
        total().absorb(other.total(), pages);
        if (2 * (members + other.members) > contributors.length) {
            contributors = Arrays.copyOf(contributors, 4 * (members + other.members));
        }
        System.arraycopy(other.contributors, 0, contributors, 2 * members, 2 * other.members);
        members += other.members;
        return true;
    }

    @Override
    public void retain(Pages pages) {
        total().retain(pages);
    }

    @Override
    public void release() {
        total().release();
    }

    @Override
    public long mostEncodedBytes() {
        return 2L * Long.BYTES * (2 + members) + total().mostEncodedBytes();
    }

    @Override
    public long likelyEncodedBytes() {
        return mostEncodedBytes() - total().unlikelyBytes();
    }

    @Override
    public boolean hasOneLayout() {
        return true;
    }

    @Override
    public int members() {
        return members;
    }

    @Override
    public long bytes() {
        return 128 + (long) Long.BYTES * contributors.length + total().bytes();
    }
}
