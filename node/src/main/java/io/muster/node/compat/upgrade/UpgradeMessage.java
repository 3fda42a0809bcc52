package io.muster.node.compat.upgrade;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.state.compat.evidence.HalfDoneWorkers;

/** What nodes say to each other about an upgrade, beside the headers that {@link TrialGate} writes. */
public sealed interface UpgradeMessage {
    int GREETING = 0;
    int POLL = 1;
    int REPORT = 2;

    void write(ByteWriter out);

    /** Sent for the sake of its packet's header. */
    record Greeting() implements UpgradeMessage {
        @Override
        public void write(ByteWriter out) {
            out.u8(GREETING);
        }
    }

    /**
     * Asks for a {@link Report}.
     *
     * @param askedAt by the sender's clock
     * @param decisive whether the upgrade is committed if all the answers to this one say that they are ready
     * @param summary what the cluster waits for
     */
    record Poll(long askedAt, boolean decisive, String summary) implements UpgradeMessage {
        @Override
        public void write(ByteWriter out) {
            out.u8(POLL).i64(askedAt).bool(decisive).text(summary);
        }
    }

    /**
     * How far one node's trial has got.
     *
     * @param obstacle empty if it is ready
     * @param workers given only to a decisive poll
     */
    record Report(
            long askedAt, long trial, long lastOldSegment, long mapVersion, String obstacle, HalfDoneWorkers workers)
            implements UpgradeMessage {
        @Override
        public void write(ByteWriter out) {
            workers.write(out.u8(REPORT)
                    .i64(askedAt)
                    .i64(trial)
                    .varint(lastOldSegment)
                    .varint(mapVersion)
                    .text(obstacle));
        }
    }

    static UpgradeMessage read(ByteReader in) {
        return switch (in.upTo(REPORT)) {
            case GREETING -> new Greeting();
            case POLL -> new Poll(in.i64(), in.bool(), in.text());
            default -> new Report(in.i64(), in.i64(), in.varint(), in.varint(), in.text(), HalfDoneWorkers.read(in));
        };
    }
}
