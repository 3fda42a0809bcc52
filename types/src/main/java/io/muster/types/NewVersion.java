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
        List<?> before = process.fieldsOf(deployedJar, type);
        List<?> after = process.fieldsOf(jar, type);
        after.stream()
                .filter(field -> !before.contains(field))
                .forEach(field -> history.add(type, (String) field, version));
        return before.stream().filter(field -> !after.contains(field)).toList();
    }

    /** What to deploy. */
    public byte[] jar() {
        return history.appendTo(jar);
    }
}
