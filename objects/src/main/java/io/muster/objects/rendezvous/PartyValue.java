package io.muster.objects.rendezvous;

import io.muster.objects.compat.OldArrays;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Roster;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteReader;

/** One party's part in an allgather or a broadcast. */
final class PartyValue implements Contribution {
    static final String ALLGATHER = "allgather";

    private final long round;
    private final Terms terms;
    private final int party;
    private final byte[] result;
    private final long fingerprint;

    private PartyValue(long round, Terms terms, int party, byte[] result) {
        this.round = round;
        this.terms = terms;
        this.party = party;
        this.result = result;
        ByteReader in = new ByteReader(result);
        fingerprint = Contribution.fingerprintOf(in, in.skip(result.length));
    }

    static PartyValue read(Arguments arguments, boolean broadcast) {
        int parties = (int) arguments.integer("PARTIES", 1, Roster.MAX_PARTIES);
        int party = (int) arguments.integer("PARTY", 0, parties - 1);
        long round = arguments.round();
        long root = broadcast ? arguments.integer("ROOT", 0, parties - 1) : party;
        if (root != party && arguments.hasMore()) {
            throw arguments.bad("only the root, party " + root + ", gives a VALUE");
        }
        byte[] result = root == party ? arguments.value("VALUE") : CommonResults.NULL;
        arguments.end();
        String operation = broadcast ? "broadcast from party " + root : ALLGATHER;
        return new PartyValue(round, new Terms(parties, operation, null), party, result);
    }

    /** The value as a result. It is null for a party that only receives. */
    byte[] result() {
        return result;
    }

    @Override
    public long round() {
        return round;
    }

    @Override
    public Terms terms() {
        return terms;
    }

    @Override
    public boolean waits() {
        return true;
    }

    @Override
    public int members() {
        return 1;
    }

    @Override
    public int party(int member) {
        return party;
    }

    @Override
    public long unpackedFingerprint() {
        return OldArrays.checksumOf(new ByteReader(result), 1);
    }

    @Override
    public long fingerprint(int member) {
        return fingerprint;
    }
}
