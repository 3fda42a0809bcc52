package io.muster.forest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads a table from a CSV file. The header, and with it the separator, is found by the label column's name. */
public final class CsvFile {
    private static final List<String> SEPARATORS = List.of(",", ";", "\t", "|");
    private static final int ROWS_SEARCHED_FOR_HEADER = 20;
    private static final int DOUBLE_DIGITS = 15;
    private static final int DOUBLE_SCALE = 290;
    private static final Pattern INVISIBLE = Pattern.compile("\\e\\[[0-9;]*m|[\\p{Cf}\\p{Cc}&&\\P{IsWhite_Space}]");
    private static final Pattern SPACES = Pattern.compile("\\p{IsWhite_Space}+");

    private final List<String> header;
    private final int labelColumn;
    private final int[] featureColumns;
    private final int cellsNeeded;
    private final Table table = new Table(new ArrayList<>(), new ArrayList<>());
    private final List<BigDecimal[]> features = new ArrayList<>();
    private final List<Long> lines = new ArrayList<>();
    private final List<Width> widths = new ArrayList<>();

    /** A row's number of cells, and that without the empty ones at its end. */
    private record Width(int cells, int filled) {}

    private CsvFile(List<String> header, String label, List<String> ignored) {
        this.header = header;
        int[] matches = IntStream.range(0, header.size())
                .filter(i -> header.get(i).equalsIgnoreCase(label))
                .toArray();
        if (matches.length > 1) {
            throw new IllegalArgumentException(
                    matches.length + " columns are called '" + label + "': rename all but one");
        }
        labelColumn = matches[0];
        for (String name : ignored) {
            if (header.stream().noneMatch(name::equalsIgnoreCase)) {
                throw new IllegalArgumentException("there is no column '" + name + "' to ignore: the header is "
                        + shortened(String.join(", ", header)));
            }
        }
        // Taking features in the order of their names gives one model however the columns are arranged.
        featureColumns = IntStream.range(0, header.size())
                .filter(i -> i != labelColumn && !SavedIndex.isCertain(header.get(i)))
                .filter(i -> ignored.stream().noneMatch(header.get(i)::equalsIgnoreCase))
                .boxed()
                .sorted(Comparator.comparing(header::get, String.CASE_INSENSITIVE_ORDER))
                .mapToInt(Integer::intValue)
                .toArray();
        if (featureColumns.length == 0) {
            throw new IllegalArgumentException("every column but the label is ignored");
        }
        cellsNeeded = 1 + Arrays.stream(featureColumns).reduce(labelColumn, Math::max);
    }

    /** Throws {@link IllegalArgumentException}, naming the cause, if the file is not such a table. */
    public static Table read(Path file, String label, List<String> ignored, SimilarLabels similar) {
        return read(file, label, ignored, csv -> {
            Labels.requireNoneMissing(csv.table.labels(), csv.lines);
            similar.settle(csv.table.labels(), csv.lines);
        });
    }

    /** As {@link #read}, for a table whose labels must be numbers. */
    public static Table readForRegression(Path file, String label, List<String> ignored) {
        return read(file, label, ignored, CsvFile::requireNumericLabels);
    }

    private static Table read(Path file, String label, List<String> ignored, Consumer<CsvFile> checkLabels) {
        try {
            // Files that were joined have a byte-order mark at the start of each.
            String text = Files.readString(file).replace("\uFEFF", "");
            CsvFile csv =
                    parse(text, tidy(label), ignored.stream().map(CsvFile::tidy).toList());
            checkLabels.accept(csv);
            return csv.table;
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException(file + " does not exist", e);
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not UTF-8 text: save it as CSV UTF-8", e);
        } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    private static CsvFile parse(String text, String label, List<String> ignored) throws IOException {
        for (String separator : SEPARATORS) {
            CSVFormat format = CSVFormat.DEFAULT
                    .builder()
                    .setDelimiter(separator)
                    .setIgnoreSurroundingSpaces(true)
                    .get();
            if (hasHeader(text, format, label)) {
                return parse(text, format, label, ignored);
            }
        }
        throw new IllegalArgumentException("found no header with a column called '" + label
                + "' and others, separated by commas, semicolons, tabs or bars. The file starts: "
                + shortened(text.strip().lines().findFirst().orElse("(nothing)")));
    }

    private static boolean hasHeader(String text, CSVFormat format, String label) throws IOException {
        // Quotes look misplaced when the separator is the wrong one, which is no fault of the file's.
        CSVFormat lenient =
                format.builder().setTrailingData(true).setLenientEof(true).get();
        try (CSVParser parser = CSVParser.parse(text, lenient)) {
            return parser.stream().limit(ROWS_SEARCHED_FOR_HEADER).anyMatch(record -> isHeader(cells(record), label));
        }
    }

    private static CsvFile parse(String text, CSVFormat format, String label, List<String> ignored) throws IOException {
        try (CSVParser parser = CSVParser.parse(text, format)) {
            Iterator<CSVRecord> rows = parser.stream()
                    .dropWhile(record -> !isHeader(cells(record), label))
                    .iterator();
            CsvFile csv = new CsvFile(cells(rows.next()), label, ignored);
            rows.forEachRemaining(record -> {
                csv.requireOneRow(record, format.getDelimiterString(), parser.getCurrentLineNumber());
                csv.add(cells(record), parser.getCurrentLineNumber());
            });
            csv.requireAlignedRows();
            csv.convertFeatures();
            return csv;
        }
    }

    /** Two stray quotes, such as ditto marks, make one cell of all that lies between them. */
    private void requireOneRow(CSVRecord record, String separator, long lastLine) {
        List<String> recordsLines =
                (String.join(separator, record) + separator).lines().toList();
        if (recordsLines.size() == 1) {
            return;
        }
        String label = labelColumn < record.size() ? record.get(labelColumn) : "";
        // A note may have lines and separators of its own, but those lines are no rows.
        if ((label.contains(separator) && (label + separator).lines().count() > 1)
                || recordsLines.stream()
                                .filter(line -> looksLikeRow(line, separator))
                                .count()
                        > 1) {
            throw new IllegalArgumentException(
                    "line " + (lastLine + 1 - recordsLines.size()) + " has a quote that is not closed on it");
        }
    }

    private boolean looksLikeRow(String line, String separator) {
        String[] cells = line.split(Pattern.quote(separator), -1);
        return cells.length >= cellsNeeded
                && Arrays.stream(featureColumns).allMatch(column -> isFiniteNumber(tidy(cells[column])));
    }

    private static List<String> cells(CSVRecord record) {
        return record.stream().map(CsvFile::tidy).toList();
    }

    /** Removes the differences that nobody can see: in Unicode form, colour codes, invisible characters and kinds of space. */
    private static String tidy(String cell) {
        String visible = INVISIBLE.matcher(cell).replaceAll("");
        return Normalizer.normalize(SPACES.matcher(visible).replaceAll(" ").strip(), Normalizer.Form.NFC);
    }

    private static boolean isHeader(List<String> cells, String label) {
        return cells.stream().anyMatch(label::equalsIgnoreCase)
                && cells.stream().filter(cell -> !cell.isEmpty()).count() > 1;
    }

    private void add(List<String> cells, long line) {
        if (cells.stream().allMatch(String::isBlank)
                || String.join("\n", cells).equalsIgnoreCase(String.join("\n", header))) {
            return;
        }
        if (cells.size() < cellsNeeded || cells.stream().skip(header.size()).anyMatch(cell -> !cell.isEmpty())) {
            throw misaligned(line, cells.size(), "the header has " + header.size());
        }
        if (cells.get(labelColumn).isEmpty()) {
            throw new IllegalArgumentException("line " + line + " has no label: fill it in or remove the line");
        }
        features.add(Arrays.stream(featureColumns)
                .mapToObj(column -> number(cells, column, line))
                .toArray(BigDecimal[]::new));
        table.labels().add(cells.get(labelColumn));
        lines.add(line);
        widths.add(new Width(cells.size(), filled(cells)));
    }

    /** If the last column may be empty, a row with a decimal comma or a missing cell can still fill the others. */
    private void requireAlignedRows() {
        if (cellsNeeded == header.size() || widths.isEmpty()) {
            return;
        }
        Map<Integer, Long> rowsByCells =
                widths.stream().collect(Collectors.groupingBy(Width::cells, TreeMap::new, Collectors.counting()));
        int usual = Collections.max(rowsByCells.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        for (int row = 0; row < widths.size(); row++) {
            Width width = widths.get(row);
            boolean differsOnlyInMargin = Math.min(width.cells, usual) >= filled(header) && width.filled <= usual;
            if (width.cells > header.size()) {
                throw misaligned(lines.get(row), width.cells, "the header has " + header.size());
            } else if (width.cells != usual && !differsOnlyInMargin) {
                throw misaligned(lines.get(row), width.cells, "most lines have " + usual);
            }
        }
    }

    private static int filled(List<String> cells) {
        return 1
                + IntStream.range(0, cells.size())
                        .filter(i -> !cells.get(i).isEmpty())
                        .max()
                        .orElse(-1);
    }

    private static IllegalArgumentException misaligned(long line, int cells, String but) {
        return new IllegalArgumentException("line " + line + " has " + cells + " cells, but " + but);
    }

    /** Trees use only the order of a feature's values, so their ranks stand in where doubles could make them equal. */
    private void convertFeatures() {
        List<List<BigDecimal>> columns = IntStream.range(0, featureColumns.length)
                .filter(at ->
                        features.isEmpty() || !SavedIndex.holdsRowNumbers(header.get(featureColumns[at]), column(at)))
                .mapToObj(this::column)
                .toList();
        if (columns.isEmpty()) {
            throw new IllegalArgumentException(
                    "its only features look like saved row numbers: rename one to train on it");
        }
        features.forEach(_ -> table.rows().add(new double[columns.size()]));
        for (int at = 0; at < columns.size(); at++) {
            List<BigDecimal> values = columns.get(at);
            List<BigDecimal> ranked =
                    values.stream().allMatch(CsvFile::fitsDouble) ? null : List.copyOf(new TreeSet<>(values));
            for (int row = 0; row < values.size(); row++) {
                BigDecimal value = values.get(row);
                table.rows().get(row)[at] =
                        ranked == null ? value.doubleValue() : Collections.binarySearch(ranked, value);
            }
        }
    }

    private List<BigDecimal> column(int feature) {
        return features.stream().map(row -> row[feature]).toList();
    }

    private static boolean fitsDouble(BigDecimal number) {
        return number.precision() <= DOUBLE_DIGITS && Math.abs((long) number.scale()) <= DOUBLE_SCALE;
    }

    private BigDecimal number(List<String> cells, int column, long line) {
        try {
            // Unlike Double.parseDouble, this refuses NaN, "7d" and "0x1p3".
            return new BigDecimal(cells.get(column));
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(
                    "line " + line + " has '" + shortened(cells.get(column)) + "' in column '" + header.get(column)
                            + "', but every feature must be a number written like -1234.5: correct it, or --ignore the column",
                    e);
        }
    }

    private void requireNumericLabels() {
        for (int row = 0; row < lines.size(); row++) {
            if (!isFiniteNumber(table.labels().get(row))) {
                throw new IllegalArgumentException("line " + lines.get(row) + " has the label '"
                        + shortened(table.labels().get(row))
                        + "', but --regression needs a number written like -1234.5");
            }
        }
    }

    private static boolean isFiniteNumber(String cell) {
        try {
            return Double.isFinite(new BigDecimal(cell).doubleValue());
        } catch (NumberFormatException e) {
            return false;
        }
    }

    static String shortened(String text) {
        String printable = text.substring(0, Math.min(text.length(), 200)).replaceAll("\\p{Cntrl}", " ");
        return text.length() > 200 ? printable + "..." : printable;
    }
}
