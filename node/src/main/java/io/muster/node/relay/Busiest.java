package io.muster.node.relay;

/** The namespace that has made most of one relay's recent calls, if any has: Boyer and Moore's vote, with a short memory. */
final class Busiest {
    private static final int LONGEST_LEAD = 1024;

    private long namespace;
    private int lead;

    void onCall(long itsNamespace) {
        if (lead == 0) {
            namespace = itsNamespace;
        }
        lead = itsNamespace == namespace ? Math.min(lead + 1, LONGEST_LEAD) : lead - 1;
    }

    boolean is(long asked) {
        return asked == namespace && lead > LONGEST_LEAD / 2;
    }
}
