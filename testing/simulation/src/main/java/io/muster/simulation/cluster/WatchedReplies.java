package io.muster.simulation.cluster;

import io.muster.state.core.Replies;

/** Tells the simulator when a group answers or parks several calls as one. */
record WatchedReplies(Replies outlet, Machine machine) implements Replies.InRanges {
    @Override
    public void send(int origin, long firstTag, int count, byte[] result) {
        countIfCrowd(count, "crowd answered");
        countAnswer();
        outlet.send(origin, firstTag, count, result);
    }

    @Override
    public void send(int origin, long firstTag, int count, long first, long step) {
        countIfCrowd(count, "crowd given numbers");
        countAnswer();
        outlet.send(origin, firstTag, count, first, step);
    }

    @Override
    public void parked(int origin, long firstTag, int count) {
        countIfCrowd(count, "crowd parked");
        outlet.parked(origin, firstTag, count);
    }

    @Override
    public void repeated(int origin, long tag) {
        outlet.repeated(origin, tag);
    }

    @Override
    public void hurry() {
        outlet.hurry();
    }

    private void countAnswer() {
        if (!outlet.equals(Replies.NONE)) {
            machine.count("answer to a list");
        }
    }

    private void countIfCrowd(int calls, String path) {
        if (calls > 1) {
            machine.count(path);
        }
    }
}
