package io.muster.simulation.scenario;

import io.muster.ext.Extensions;
import io.muster.node.salvage.Salvage;
import io.muster.node.salvage.SalvageFindings;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import io.muster.simulation.model.ModelResult;
import io.muster.state.GroupStates;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import io.muster.storage.memory.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The states that a salvage of some disks gives, to be asked questions. */
final class Salvaged {
    final SalvageFindings findings;
    private final NavigableMap<Integer, GroupState> states = new TreeMap<>();

    /** As on another machine, which has no marks. */
    Salvaged(List<MemoryDisk.Copy> folders, String... chosenFiles) {
        this(folders, Map.of(), chosenFiles);
    }

    Salvaged(List<MemoryDisk.Copy> folders, Map<MemoryDisk.Copy, byte[]> marks, String... chosenFiles) {
        Map<String, MemoryDisk> disks = new LinkedHashMap<>();
        try {
            for (MemoryDisk.Copy folder : folders) {
                MemoryDisk disk = new MemoryDisk(new SplittableRandom(0));
                disk.restore(folder);
                disk.writeMark(marks.getOrDefault(folder, new byte[0]));
                disk.failNextWrite();
                disks.put("folder " + disks.size(), disk);
            }
            GroupStates factory = new GroupStates(
                    SystemTypes.withBuiltIn(), GroupStates.DEFAULT_FORGET_AFTER_MILLIS, Extensions.forReplay());
            findings = new Salvage(disks, factory, chosenFiles).writeTo(state -> states.put(state.start(), state));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    SalvageFindings.Verdict verdictOn(String object) {
        int start = states.floorKey(Slots.ofName(object));
        return findings.ranges().stream()
                .filter(range -> range.start() == start)
                .findFirst()
                .orElseThrow()
                .verdict();
    }

    List<Integer> versions() {
        return states.values().stream().map(state -> state.view().version()).toList();
    }

    long counter(String name) {
        return ask("counter", name, "get").number();
    }

    /** A read in the default namespace, or any call to the registry of namespaces. */
    ModelResult ask(String type, String name, String method, Object... arguments) {
        ByteWriter out = new ByteWriter();
        CallHeader.unrecorded(
                out, type.equals(SystemTypes.NAMESPACES) ? CallHeader.LOGGED : 0, CallHeader.DEFAULT_NAMESPACE);
        Operation.begin(out, type, name, method);
        List.of(arguments).forEach(argument -> Values.write(out, argument));
        CallView call = new CallView().wrap(out.array(), 0, out.size());
        List<ModelResult> results = new ArrayList<>();
        GroupState state = states.floorEntry(Slots.of(call)).getValue();
        state.advance(10_000, state.clusterTime(), Replies.NONE); // Past any backup's pause.
        state.apply(new Envelope(call, 0, 0), false, new Replies() {
            @Override
            public void send(int origin, long tag, byte[] result) {
                results.add(ModelResult.decode(result));
            }

            @Override
            public void send(int origin, long tag, long value) {
                results.add(ModelResult.ok(value));
            }
        });
        return results.getFirst();
    }
}
