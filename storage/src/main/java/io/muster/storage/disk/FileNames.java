package io.muster.storage.disk;

import java.util.Locale;
import java.util.regex.Pattern;

/** The names of the store's files. Any other file in the folder is left alone. */
public final class FileNames {
    public static final String IDENTITY = "identity";
    public static final String NEXT_IDENTITY = "identity.new";
    public static final String NEXT_LAST_FRAME = "last-frame.new";
    public static final String START_NOTE = "failed-starts";
    public static final String LAST_RUN = "last-run";

    private static final String SEGMENT_PREFIX = "log-";
    private static final String SET_ASIDE_PREFIX = "damaged-";
    private static final String LAST_FRAME_PREFIX = "last-frame-";
    private static final String OUTVOTED_PREFIX = "outvoted-";
    private static final Pattern SEGMENT = Pattern.compile("log-[0-9]{12}");
    private static final Pattern NEWEST = Pattern.compile("newest-[0-9]+");
    private static final Pattern SPARE_OR_SPOOL = Pattern.compile("(spare|spool)-[0-9]+");
    private static final Pattern SNAPSHOT = Pattern.compile("snapshot--?[0-9]+-[0-9a-f]{16}");

    private static final Pattern SHELF = Pattern.compile("entries-[0-9]+-[0-9a-f]{16}");

    private FileNames() {}

    public static String segment(long number) {
        return String.format(Locale.ROOT, "%s%012d", SEGMENT_PREFIX, number);
    }

    public static long segmentNumber(String name) {
        return Long.parseLong(name.substring(SEGMENT_PREFIX.length()));
    }

    /** See {@link LastFrame}. */
    public static String lastFrameOf(String segment) {
        return LAST_FRAME_PREFIX + segment.substring(SEGMENT_PREFIX.length());
    }

    public static boolean isLastFrame(String name) {
        return name.startsWith(LAST_FRAME_PREFIX) && isSegment(segmentOfLastFrame(name));
    }

    public static String segmentOfLastFrame(String name) {
        return SEGMENT_PREFIX + name.substring(LAST_FRAME_PREFIX.length());
    }

    /** An empty file that exists while this segment is the log's newest. */
    public static String newest(long segment) {
        return "newest-" + segment;
    }

    public static boolean isNewest(String name) {
        return NEWEST.matcher(name).matches();
    }

    /** An empty file which says that this lineage's last write was broken, and may have been acknowledged. */
    public static String torn(long lineage) {
        return String.format(Locale.ROOT, "torn-%016x", lineage);
    }

    public static String spare(long number) {
        return "spare-" + number;
    }

    public static String spool(long number) {
        return "spool-" + number;
    }

    public static String snapshot(int group, long salt) {
        return String.format(Locale.ROOT, "snapshot-%d-%016x", group, salt);
    }

    public static String shelf(int group, long salt) {
        return String.format(Locale.ROOT, "entries-%d-%016x", group, salt);
    }

    public static boolean isSnapshot(String name) {
        return SNAPSHOT.matcher(name).matches();
    }

    public static int snapshotGroup(String name) {
        return Integer.parseInt(name.substring(name.indexOf('-') + 1, name.lastIndexOf('-')));
    }

    public static long snapshotSalt(String name) {
        return Long.parseUnsignedLong(name.substring(name.lastIndexOf('-') + 1), 16);
    }

    public static String setAside(String name) {
        return SET_ASIDE_PREFIX + name;
    }

    public static String beforeSetAside(String name) {
        return name.substring(SET_ASIDE_PREFIX.length());
    }

    /** The name under which a snapshot is kept for salvage. */
    public static String outvoted(String snapshot) {
        return OUTVOTED_PREFIX + snapshot;
    }

    public static String beforeOutvoted(String name) {
        return name.substring(OUTVOTED_PREFIX.length());
    }

    public static boolean isOutvoted(String name) {
        return name.startsWith(OUTVOTED_PREFIX)
                && SNAPSHOT.matcher(beforeOutvoted(name)).matches();
    }

    public static int outvotedGroup(String name) {
        return snapshotGroup(beforeOutvoted(name));
    }

    public static boolean isSegment(String name) {
        return SEGMENT.matcher(name).matches();
    }

    public static boolean holdsData(String name) {
        return isSegment(name) || isSnapshot(name) || SHELF.matcher(name).matches();
    }

    public static boolean isScratch(String name) {
        return SPARE_OR_SPOOL.matcher(name).matches() || name.equals(NEXT_IDENTITY) || name.equals(NEXT_LAST_FRAME);
    }

    public static boolean isSetAside(String name) {
        return name.startsWith(SET_ASIDE_PREFIX) && holdsData(beforeSetAside(name));
    }
}
