package io.muster.storage.compat;

import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.Framing;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The files that a trial keeps beside an earlier release's, which ignores or deletes them. Their names have the trial's format,
 * since release 0.5.0 would take any with its own names for a commit of its own, and finish that. A crash may fall between
 * any two steps here.
 */
record TrialFiles(Disk disk, String prefix) {
    /** Begins the names of every release's. */
    static final String ANY = "trial-";

    TrialFiles(Disk disk) {
        this(disk, ANY + Framing.VERSION + "-");
    }

    /** Those of the earlier releases that had trials, by their formats. */
    static SortedMap<Integer, TrialFiles> ofEarlierReleases(Disk disk) {
        return new TreeMap<>(Map.of(
                5,
                new TrialFiles(disk, ANY),
                6,
                new TrialFiles(disk, ANY + "6-"),
                7,
                new TrialFiles(disk, ANY + "7-")));
    }

    /** Before the name of a file that the trial has written. */
    String written() {
        return prefix + "file-";
    }

    /** Before the name of an old file that the trial has deleted. This and the next two are empty files. */
    String deleted() {
        return prefix + "deleted-";
    }

    String setAside() {
        return prefix + "damaged-";
    }

    /** Before the end of the old log and the trial's id. The other files mean nothing without it, so it sorts first: release 0.5.0 deletes them in that order. */
    String marker() {
        return prefix + (prefix.equals(ANY) ? "of-" : "at-");
    }

    /** What follows a start in the names that have it, sorted. */
    List<String> after(String start) throws IOException {
        return disk.list().stream()
                .filter(name -> name.startsWith(start))
                .map(name -> name.substring(start.length()))
                .toList();
    }

    void begin(String marker) throws IOException {
        abandon();
        deleteAll(ANY);
        disk.open(marker() + marker).close();
        disk.syncDirectory();
    }

    void abandon() throws IOException {
        deleteAll(marker());
    }

    /** One rename commits, because every release refuses a folder that has a segment of a later format. */
    void commit() throws IOException {
        String segment = after(written()).stream()
                .filter(FileNames::isSegment)
                .findFirst()
                .orElseThrow();
        disk.syncDirectory();
        disk.rename(written() + segment, segment);
        finishCommit();
    }

    void finishCommit() throws IOException {
        disk.syncDirectory();
        List<String> written = after(written());
        for (String name : written) {
            disk.delete(deleted() + name); // It would take the new file of that name.
        }
        disk.syncDirectory();
        for (String name : written) {
            disk.rename(written() + name, name);
        }
        for (String name : after(deleted())) {
            disk.delete(name);
        }
        List<String> present = disk.list();
        for (String name : after(setAside())) {
            if (present.contains(name)) {
                disk.rename(name, FileNames.setAside(name));
            }
        }
        disk.syncDirectory();
        deleteAll(ANY);
    }

    private void deleteAll(String start) throws IOException {
        for (String rest : after(start)) {
            disk.delete(start + rest);
        }
        disk.syncDirectory();
    }
}
