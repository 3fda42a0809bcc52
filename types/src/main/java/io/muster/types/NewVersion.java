package io.muster.types;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A jar that is about to be deployed, as it compares with the versions of its types that it replaces. */
public final class NewVersion {
    private final CodeProcess process;
    private final byte[] jar;
    private final long version;
    private final FieldHistory history = new FieldHistory();

    public NewVersion(CodeProcess process, byte[] jar, long version) {
        this.process = process;
        this.jar = jar;
        this.version = version;
    }

    /**
     * Notes which of a type's fields are new, and returns those that it would lose. Throws {@link
     * IllegalArgumentException} if the deployed jar does not load, and then takes no field to be new.
     */
    public List<?> replace(String type, byte[] deployedJar) {
        FieldHistory.in(deployedJar).of(type).forEach((field, since) -> history.add(type, field, since));
        FieldLayout before = process.fieldsOf(deployedJar, type);
        FieldLayout after = process.fieldsOf(jar, type);
        List<String> gone = before.pathsNotIn(after);
        for (String path : gone) {
            if (after.hasRecordAround(path)) {
                history.add(type, path + FieldHistory.DROPPED, version);
            }
            if (before.hasRecordAround(path)) {
                history.addFormerShape(type, path, before.shapeOf(path), version);
            }
        }
        for (String path : after.changedSince(before)) {
            history.addFormerShape(type, path, before.shapeOf(path), version);
            if (after.hasOtherContainers(path, before)) {
                history.add(type, path + FieldHistory.RESHAPED, version);
            }
        }
        after.pathsNotIn(before).stream()
                .filter(path -> FieldHistory.parentOf(path).isEmpty() || before.hasRecordAround(path))
                .forEach(path -> history.add(type, path, version));
        return gone;
    }

    /**
     * The fields of an earlier version that its objects would lose under a deployed jar, also if they have since been added again.
     * Throws as {@link #replace} does.
     */
    public static List<String> fieldsLost(
            CodeProcess process, String type, byte[] earlierJar, long earlierVersion, byte[] jar) {
        Map<String, Long> notes = FieldHistory.in(jar).of(type);
        FieldLayout before = process.fieldsOf(earlierJar, type);
        List<String> gone = before.pathsNotIn(process.fieldsOf(jar, type));
        return before.shapes().keySet().stream()
                .filter(path -> gone.contains(path)
                        || Stream.of(path, path + FieldHistory.DROPPED)
                                .anyMatch(note -> notes.getOrDefault(note, 0L) > earlierVersion))
                .toList();
    }

    /** What to deploy. */
    public byte[] jar() {
        return history.appendTo(jar);
    }
}
