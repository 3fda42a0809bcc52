package io.muster.forest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvFileTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a,kind,b\n1.5,x,-2\n3,y,4e1\n",
                "b,Note,a,kind\n-2,odd,1.5,x\n40,,3,y\n",
                "\uFEFFa;Kind;b\r\n1.5;x;-2\r\n3;y;40",
                "Plants by kind\n\n\"a\"\t\"KIND\"\t\"b\"\n1.5\tx\t-2\n\t\t\n3\ty\t40\n\n",
                "\uFEFFa,kind,b\n1.5,x,-2\n\uFEFF\"A\",Kind\u00A0,B\n3,y,40\n",
                ",a, kind ,b,\n0,1.5, x,-2,\n1,3,\"y\",40\n"
            })
    void filesAsPeopleSaveThemGiveTheSameTable(String text) throws IOException {
        Table table = read(text);
        assertThat(table.rows()).containsExactly(new double[] {1.5, -2}, new double[] {3, 40});
        assertThat(table.labels()).containsExactly("x", "y");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cafe\u0301 noir",
                "café  noir",
                "café\u00A0noir",
                "\u200Bcafé noir\u3000",
                "café\tnoir",
                "\033[31mcafé noir\033[0m\0"
            })
    void labelsThatLookTheSameAreOne(String label) throws IOException {
        assertThat(read("a,kind\n1,café noir\n2," + label + "\n").labels()).containsExactly("café noir", "café noir");
    }

    @ParameterizedTest
    @CsvSource({
        "yes,Yes",
        "yes,<b>yes</b>&nbsp;",
        "yes,**yes**",
        "oak,oak.",
        "1,1.0",
        "0,-0",
        "10,1e1",
        "Straße,STRASSE",
        "café,cafe",
        "red wine,redwine",
        "a-b,a\u2013b",
        "A,\uFF21"
    })
    void theUserSaysWhetherSimilarLabelsAreOne(String usual, String odd) throws IOException {
        Path file = Files.writeString(
                folder.resolve("data.csv"), "a,kind\n1,%s\n2,other\n3,%s\n4,%2$s\n".formatted(odd, usual));
        assertThatThrownBy(() -> CsvFile.read(file, "kind", List.of(), SimilarLabels.REFUSE))
                .hasMessageContaining("line 2 has the label '%s', and line 4 has '%s'", odd, usual);
        assertThat(CsvFile.read(file, "kind", List.of(), SimilarLabels.MERGE).labels())
                .containsExactly(usual, "other", usual, usual);
        assertThat(CsvFile.read(file, "kind", List.of(), SimilarLabels.KEEP).labels())
                .containsExactly(odd, "other", usual, usual);
    }

    @ParameterizedTest
    @ValueSource(strings = {"170000000000000000%d", "0.1000000000000000000%d", "%de400", "%de-400"})
    void valuesThatDoublesWouldMakeEqualKeepTheirOrder(String form) throws IOException {
        Table table = read("a,kind\n%1$s,x\n%2$s,y\n%1$s,x\n".formatted(form.formatted(2), form.formatted(1)));
        assertThat(table.rows()).map(row -> row[0]).containsExactly(1.0, 0.0, 1.0);
    }

    @Test
    void longNumericLabelsKeepTheirDifferences() throws IOException {
        Dataset data =
                Dataset.forRegression(read("a,kind\n" + "1,1700000000000000001\n2,1700000000000000002\n".repeat(3)));
        assertThat(data.training().get(0).target())
                .isLessThan(data.training().get(1).target());
    }

    /** Python's tests read these examples too. */
    @ParameterizedTest
    @CsvFileSource(resources = "/labels.tsv", delimiter = '\t')
    void labelsAreMissingAlikeOrApartAsInPython(String verdict, String labels) throws IOException {
        String text = "a,kind\n1," + labels.replace("|", "\n1,");
        switch (verdict) {
            case "missing" -> assertThatThrownBy(() -> read(text)).hasMessageContainingAll("line 4", "no label");
            case "alike" -> assertThatThrownBy(() -> read(text)).hasMessageContaining("--similar-labels");
            default -> assertThat(String.join("|", read(text).labels())).isEqualTo(labels);
        }
    }

    /** Python's tests read these examples too. */
    @ParameterizedTest
    @CsvFileSource(resources = "/indexes.tsv", delimiter = '\t')
    void aSavedIndexIsNoFeatureAsInPython(String verdict, String name, String values) throws IOException {
        String text = name + ",a,kind\n" + values.replace(" ", ",7,x\n") + ",7,y\n";
        assertThat(read(text).rows().getFirst()).contains(7).hasSize(verdict.equals("feature") ? 2 : 1);
    }

    @Test
    void aNoteMayHaveLinesAndCommas() throws IOException {
        assertThat(read("a,kind,\n1,x,\"Flat 2, Oak Road,\nLeeds, England\"\n2,y,\n")
                        .labels())
                .containsExactly("x", "y");
    }

    @Test
    void quotesThatSwallowRowsAreRefused() {
        assertThatThrownBy(() -> read("a,kind\n1,x\n2,\"\n3,y\n4,\"\n")).hasMessageContaining("line 3 has a quote");
        assertThatThrownBy(() -> read("a,kind,\n1,x,\"\n2,y,z\n3,y,\"\n")).hasMessageContaining("line 2 has a quote");
    }

    @Test
    void problemsAreNamed() {
        assertThatThrownBy(() -> read("a,b\n1,2\n")).hasMessageContainingAll("column called 'kind'", "starts: a,b");
        assertThatThrownBy(() -> read("a;kind\n\n1,5;x\n")).hasMessageContaining("line 3 has '1,5' in column 'a'");
        assertThatThrownBy(() -> read("a,kind\nNaN,x\n")).hasMessageContaining("'NaN'");
        assertThatThrownBy(() -> read("a,kind\n1,5,x\n")).hasMessageContaining("line 2 has 3 cells");
        assertThatThrownBy(() -> read("a,kind\n1,\n")).hasMessageContaining("line 2 has no label");
        assertThatThrownBy(() -> read("a,kind\n1,\"x\n2,y\n")).hasMessageContaining("line 2");
        assertThatThrownBy(() -> read("id,a,kind\n1,2,x\n", List.of("idd"))).hasMessageContaining("no column 'idd'");
        assertThatThrownBy(() -> CsvFile.read(folder.resolve("none"), "kind", List.of(), SimilarLabels.REFUSE))
                .hasMessageContaining("does not exist");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a,b,kind,Note\n1,2,x,\n3,5,4,y,\n5,6,x,\n",
                "a,b,kind,\n1,2,x,\n3,5,4,y,\n5,6,x,\n",
                "a,b,kind,\n1,2,x\n3,5,4,y\n5,6,x\n",
                "a,b,kind,Note\n1,2,x\n3,5,4,y\n5,6,x\n",
                "a,b,kind,Note\n1,2,0,7\n4,1,8\n5,6,0,9\n"
            })
    void aShiftedRowIsRefusedThoughTheLastColumnIsNotRead(String text) {
        assertThatThrownBy(() -> read(text)).hasMessageContainingAll("line 3 has", "cells");
    }

    private Table read(String text) throws IOException {
        return read(text, text.contains("Note") ? List.of("note") : List.of());
    }

    private Table read(String text, List<String> ignored) throws IOException {
        return CsvFile.read(Files.writeString(folder.resolve("data.csv"), text), "kind", ignored, SimilarLabels.REFUSE);
    }
}
