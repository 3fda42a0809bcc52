package io.muster.node.link;

import java.util.List;

/**
 * What the peers' scores say of this node just now.
 *
 * @param faulty the peers that answer, but cannot exchange data with it, in order
 * @param proven the peers with which it lately could, which is tried only while some link is faulty
 * @param givesWay whether it should leave its primaries and clients to others
 * @param isDiskSlow whether callers would wait for its disk if it were made a primary
 */
public record Health(List<Integer> faulty, List<Integer> proven, boolean givesWay, boolean isDiskSlow) {
    static final Health SOUND = new Health(List.of(), List.of(), false, false);

    public boolean isFaulty(int peer) {
        return !faulty.isEmpty() && faulty.contains(peer);
    }

    public boolean isProven(int peer) {
        return proven.contains(peer);
    }
}
