package io.muster.simulation.programs;

import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.programs.Scenery.Mark;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One name, with objects of its own, and all the runs that have used it. */
public final class DrawnWorker {
    final Journal journal = new Journal();
    final Scenery scenery;

    /** Of the changes that any run was told had been made. */
    final Set<Mark> marks = new HashSet<>();

    private final Cluster cluster;
    private final String name;
    private final Dice dice;
    private final List<ProgramRun> runs = new ArrayList<>();
    private final List<PlaceInProgram> savedPlaces = new ArrayList<>();

    public DrawnWorker(Cluster cluster, String name, Dice dice) {
        this.cluster = cluster;
        this.name = name;
        this.dice = dice;
        scenery = new Scenery(name, cluster.connect("outsider", null), dice.split());
    }

    public ProgramRun start(DrawnProgram program, ProgramRun.Temper temper) {
        runs.add(new ProgramRun(this, cluster.world(), cluster.connectAs(name, null), program, temper, dice.split()));
        return runs.getLast();
    }

    public boolean isAtRest() {
        return runs.stream().noneMatch(run -> run.client().process().isAlive());
    }

    /** Once it is at rest, throws a violation out of the world's events, or else goes on. */
    public void inspect(Runnable next) {
        scenery.inspect(journal, marks, next);
    }

    byte[] stateOf(PlaceInProgram place) {
        savedPlaces.add(place);
        return ByteBuffer.allocate(Integer.BYTES).putInt(savedPlaces.size() - 1).array();
    }

    PlaceInProgram placeIn(byte[] state) {
        return savedPlaces.get(ByteBuffer.wrap(state).getInt());
    }

    @Override
    public String toString() {
        return name + " " + runs;
    }
}
