package io.muster.types;

import java.util.List;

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
        // A new component of a former map takes up its key's value, so there it is the drop that is noted.
        gone.stream().filter(path -> isKeyOfFormerMap(type, path)).forEach(path -> history.add(type, path, version));
        after.newRecordsSince(before).forEach(path -> history.addRecord(type, path, version));
        after.changedSince(before).forEach(path -> history.add(type, path + FieldHistory.RESHAPED, version));
        after.pathsNotIn(before).stream()
                .filter(path -> !isKeyOfFormerMap(type, path))
                .forEach(path -> history.add(type, path, version));
        return gone;
    }

    private boolean isKeyOfFormerMap(String type, String path) {
        return FieldHistory.isInFormerMap(history.of(type), FieldHistory.parentOf(path));
    }

    /** What to deploy. */
    public byte[] jar() {
        return history.appendTo(jar);
    }
}
