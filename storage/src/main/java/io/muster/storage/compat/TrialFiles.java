package io.muster.storage.compat;

import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import java.io.IOException;
import java.util.List;

/** The files that a trial keeps beside an earlier release's, which ignores them. A crash may fall between any two steps here. */
record TrialFiles(Disk disk) {
    static final String PREFIX = "trial-";

    /** Before the name of a file that the trial has written. */
    static final String WRITTEN = PREFIX + "file-";

    /** Before the name of an old file that the trial has deleted. This and the next two are empty files. */
    static final String DELETED = PREFIX + "deleted-";

    static final String SET_ASIDE = PREFIX + "damaged-";

    /** Before the end of the old log and the trial's id. The other files mean nothing without it. */
    static final String MARKER = PREFIX + "of-";

    /** What follows the prefix in the names that have it, sorted. */
    List<String> after(String prefix) throws IOException {
        return disk.list().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    void begin(String marker) throws IOException {
        abandon();
        deleteAll(PREFIX);
        disk.open(MARKER + marker).close();
        disk.syncDirectory();
    }

    void abandon() throws IOException {
        deleteAll(MARKER);
    }

    /** One rename commits, because every release refuses a folder that has a segment of a later format. */
    void commit() throws IOException {
        String segment =
                after(WRITTEN).stream().filter(FileNames::isSegment).findFirst().orElseThrow();
        disk.syncDirectory();
        disk.rename(WRITTEN + segment, segment);
        finishCommit();
    }

    void finishCommit() throws IOException {
        disk.syncDirectory();
        List<String> written = after(WRITTEN);
        for (String name : written) {
            disk.delete(DELETED + name); // It would take the new file of that name.
        }
        disk.syncDirectory();
        for (String name : written) {
            disk.rename(WRITTEN + name, name);
        }
        for (String name : after(DELETED)) {
            disk.delete(name);
        }
        List<String> present = disk.list();
        for (String name : after(SET_ASIDE)) {
            if (present.contains(name)) {
                disk.rename(name, FileNames.setAside(name));
            }
        }
        disk.syncDirectory();
        deleteAll(PREFIX);
    }

    private void deleteAll(String prefix) throws IOException {
        for (String rest : after(prefix)) {
            disk.delete(prefix + rest);
        }
        disk.syncDirectory();
    }
}
