package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.muster.cli.common.Json;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The page of a secured cluster, in a real browser. It leaves screenshots in {@code target}. */
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StatusPageIT {
    private static final String MARKUP = "<img src=x>";
    private static final int DESKTOP = 1200;
    private static final int PHONE = 390;

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Muster driver;
    private static Muster night;
    private static Browser browser;
    private static String http;

    @BeforeAll
    static void startARun() throws Exception {
        Tools.require("chromium", "--version");
        Path folder = scratch.resolve("cluster");
        new Shell(scratch)
                .run("local start --secure --port", SparePorts.reserve(), "--dir", folder)
                .succeeds();
        cluster = LocalCluster.open(folder);
        http = cluster.view().map().member(0).http();
        driver = cluster.client().connect();
        night = cluster.client()
                .namespace(driver.namespaces().create("night", Duration.ofHours(12), 1 << 30))
                .connect();
        for (int round = 0; round < 4; round++) {
            night.barrier("step", 1).await();
            Thread.sleep(500);
        }
        night.awaitAsync("barrier", MARKUP, "await", 12, 0, 0);
        night.awaitAsync("allreduce", "gradient", "total", 0);
        night.awaitAsync("value", "splits", "await");
        night.call("tasks", "shards", "claim", 3, 1, false, 0, "ada", 600_000, 2, false);
        night.call("tasks", "shards", "fail", 1, 0, "no such file: /" + "long-path".repeat(10));
        browser = new Browser(scratch.resolve("browser"), "--ignore-certificate-errors-spki-list=" + nodesKeyHash());
    }

    @AfterAll
    static void stop() throws Exception {
        if (browser != null) {
            browser.close();
            night.close();
            driver.close();
        }
        Leftovers.clear(scratch);
    }

    @Test
    void onlyAnOperatorSeesIt() throws Exception {
        open(cluster.credentials().worker(), DESKTOP);
        browser.await("body", "needs the operator's token");
        open(DESKTOP);
        browser.await("#verdict", "All calls are served");
    }

    @Test
    void aRunShowsItsProgressCallsAndErrorsAsTextAndOutlivesItsNamespace() throws Exception {
        byte[] report = """
                {"started": 1800000000, "seconds": 754, "drivers": 2, "workers": 8, "working": 6, "idle": 1, "deaths": 3,
                 "worker_seconds": 5400, "error_count": 12,
                 "progress": {"phase": "growing trees", "trees": 200, "trees_done": 120, "seconds_left": 480},
                 "calls": [{"function": "grow@", "worker": "ada:7@", "seconds": 61}],
                 "errors": [{"function": "load@", "worker": "bob:9@", "at": "2027-01-15T08:03:00Z", "error": "ValueError: @",
                   "traceback": "Traceback:\\n  File night.py\\nValueError: @", "printed": "row 7 is @"}]}
                """.replace("@", MARKUP).getBytes(StandardCharsets.UTF_8);
        Namespace forest = driver.namespaces().create("forest" + MARKUP);
        open(DESKTOP);
        browser.await("#watched", "no run in the last week");
        driver.call("$namespaces", "all", "note-run", forest.name(), forest.generation(), 2, "running", report);
        assertThat(browser.await("#watched", "forest" + MARKUP + " running"))
                .contains("2027", "has had 2 drivers", "120 of 200 trees, growing trees, about 8 min 0 s left")
                .contains("8 asked for, 6 working, 1 idle, 3 dead", "5,400 worker-seconds")
                .containsPattern("grow" + MARKUP + " ada:7" + MARKUP + " \\d\\d");
        browser.evaluate("document.querySelector('#watched summary').click()");
        browser.await("#watched", "File night.py ValueError: " + MARKUP + " .* row 7 is " + MARKUP);
        assertThat(browser.evaluate("document.images.length").asInt()).isZero();
        browser.saveScreenshot("status-run.png");

        driver.call("$namespaces", "all", "note-run", forest.name(), forest.generation(), 2, "failed", report);
        driver.namespaces().drop(forest);
        assertThat(browser.await("#watched", "failed .* Ended .* after 12 min 34 s"))
                .contains("row 7 is")
                .doesNotContain("ada:7", "left");
    }

    @Test
    void aNamespaceHasItsLimitsAndRoundTimes() throws Exception {
        open(DESKTOP);
        browser.await(
                "#runs", "night under way Memory .* of 1.0 GiB Expires in 11 h 5\\d min Last round \\d.*s, ended");
        assertThat(browser.evaluate("document.querySelector('#runs path').getAttribute('d')")
                        .asText())
                .contains("L");

        Namespace small = driver.namespaces().create("small", null, 1 << 20);
        try (Muster greedy = cluster.client().namespace(small).connect()) {
            greedy.value("ballast").set(new byte[2 << 20]);
            browser.await("#runs", "small over its quota");
            assertThat(browser.await("#problems", "namespace small is over its quota"))
                    .doesNotContain("full");
        } finally {
            driver.namespaces().drop(small);
        }
    }

    @Test
    void everyKindOfWaitShowsWithAnAgeThatGrowsAndLookingIsNoTraffic() throws Exception {
        open(DESKTOP);
        String waits = browser.await("#waits", "splits value \\d");
        assertThat(waits).contains("night / " + MARKUP, "1 of 12", "gradient", "none, 1 waiting");
        assertThat(browser.evaluate("document.images.length").asInt()).isZero();
        String age = "#waits [data-label=Waited]";
        browser.await(age, "^(?!" + browser.text(age) + "$)\\d");
        browser.await("#figures", "Calls a second 0 ");
    }

    @Test
    void troubledTasksComeFirstAndGoOnAgingAndAFinishedSetIsARound() throws Exception {
        Namespace levels = driver.namespaces().create("levels");
        try (Muster worker = cluster.client().namespace(levels).connect()) {
            worker.tasks("done", 2).run(_ -> {});
            worker.call("tasks", "given-up", "claim", 3, 1, false, 0, "ada", 600_000, 1, false);
            worker.call("tasks", "given-up", "abort", "no data");
            for (int id = 1; id <= 12; id++) {
                worker.call("tasks", "level", "claim", 12, id, false, 0, "w" + id, id == 12 ? 1 : 600_000, 1, false);
            }
            worker.call("tasks", "level", "fail", 11, 10, "no such shard " + MARKUP);

            open(DESKTOP);
            assertThat(browser.await("#tasks", "11 lapsed w12"))
                    .containsSubsequence("given-up aborted", "no data", "level", "10 failed", "no such shard " + MARKUP)
                    .containsSubsequence("11 lapsed", "0 running w1", "4 more")
                    .doesNotContain("w10");
            browser.evaluate("document.querySelector('#tasks summary').click()");
            assertThat(browser.text("#tasks")).contains("9 running w10");
            String age = "#tasks [data-key=\"11\"] .quiet";
            browser.await(age, "^(?!" + browser.text(age) + "$)");
            browser.await("#runs", "levels under way Memory .*? Expires in never Last round \\d");
        } finally {
            driver.namespaces().drop(levels);
        }
    }

    @Test
    void aLongListSaysThatItIsCut() throws Exception {
        Namespace crowded = driver.namespaces().create("crowded");
        try (Muster many = cluster.client().namespace(crowded).connect()) {
            IntStream.range(0, 105).forEach(i -> many.barrier("b" + i, 2).awaitAsync());
            open(DESKTOP);
            browser.await("#waits", "7 more barriers are not shown");
        } finally {
            driver.namespaces().drop(crowded);
        }
    }

    @Test
    void aRefreshKeepsWhatTheReaderHasSelectedAndOpened() throws Exception {
        open(DESKTOP);
        browser.await("#waits summary", "3 more");
        browser.evaluate("""
                document.querySelector('#waits summary').click();
                getSelection().selectAllChildren([...document.querySelectorAll('#waits bdi')].find(each => each.innerText == 'splits'));
                """);
        night.awaitAsync("latch", "later", "await");
        browser.await("#waits", "later latch");
        assertThat(browser.evaluate("String(getSelection())").asText()).isEqualTo("splits");
        assertThat(browser.text("#waits details")).contains("11");
    }

    @Test
    void aHalfArrivedBarrierShowsThoughNobodyWaitsThere() throws Exception {
        Namespace dusk = driver.namespaces().create("dusk");
        try (Muster worker = cluster.client().namespace(dusk).connect()) {
            worker.call("barrier", "gate", "arrive", 2, 0, 0);
            open(DESKTOP);
            browser.await("#waits", "dusk / gate 0 \\d[^/]* nobody waits 1 of 2 1");
            browser.saveScreenshot("status-page.png");
        } finally {
            driver.namespaces().drop(dusk);
        }
    }

    @Test
    void runsThatAreUnderWayComeFirstAndAnyCanBeSearchedFor() throws Exception {
        List<Namespace> idle = IntStream.range(0, 105)
                .mapToObj(i -> driver.namespaces().create(i == 0 ? "Old&#1" : "idle-" + i))
                .toList();
        try {
            open(DESKTOP);
            assertThat(browser.await("#runs", "more namespaces are not shown"))
                    .startsWith("night under way")
                    .doesNotContain("Old&#1");
            search("old&#");
            assertThat(browser.await("#runs", "Old&#1")).doesNotContain("night", "idle");
            search(MARKUP);
            browser.await("#runs", "None has such a name");
            assertThat(browser.evaluate("document.images.length").asInt()).isZero();
        } finally {
            idle.forEach(driver.namespaces()::drop);
        }
    }

    @Test
    void aFrozenNodesPageSaysSoAndLinksToTheOthers() throws Exception {
        open(DESKTOP);
        browser.await("#verdict", "All calls are served");
        List<String> others = Stream.of(1, 2)
                .map(node -> "https://" + cluster.view().map().member(node).http() + "/")
                .toList();
        // The request for data may wait for 10 s. Here it never ends, so only the page's quick question can notice.
        browser.evaluate("""
                const fetchAsUsual = fetch;
                fetch = (url, options) => url.pathname == '/status.json' ? new Promise(() => {}) : fetchAsUsual(url, options);
                """);
        Signals.freeze(cluster.node(0));
        try {
            browser.await("#verdict", "This node does not answer, so what is shown is .* old");
            assertThat(browser.evaluate("[...document.querySelectorAll('#verdict a')].map(link => link.href)"))
                    .map(JsonNode::asText)
                    .isEqualTo(others);
            browser.saveScreenshot("status-page-frozen.png");
        } finally {
            Signals.thaw(cluster.node(0));
        }
        cluster.awaitHealthy();
    }

    private static void search(String text) throws Exception {
        browser.evaluate("""
                document.querySelector('#search').value = %s;
                document.querySelector('#search').dispatchEvent(new Event('input'));
                """.formatted(Json.line(text)));
    }

    @Test
    void itFitsAPhone() throws Exception {
        open(PHONE);
        browser.await("#waits", "splits");
        assertThat(browser.evaluate("""
                        [...document.querySelectorAll('body *')].filter(each => each.getBoundingClientRect().right > innerWidth)
                            .map(each => each.outerHTML)""")).isEmpty();
        assertThat(browser.evaluate("parseFloat(getComputedStyle(document.querySelector('td')).fontSize)")
                        .asInt())
                .isGreaterThanOrEqualTo(15);
        browser.saveScreenshot("status-page-phone.png");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void itSaysWhichNodesAreDownAndWhetherCallsAreServed() throws Exception {
        open(DESKTOP);
        browser.await("#verdict", "All calls are served");
        browser.evaluate("document.querySelector('#groups button').click()");
        assertThat(browser.text("#group-detail")).contains("Group 0: healthy");

        cluster.node(2).kill();
        browser.await(
                "#verdict", "degraded Node 2 \\(" + cluster.node(2).address() + "\\) is down. All calls are served");
        browser.await("#runs", "night .* Last round \\d");
        browser.saveScreenshot("status-page-one-down.png");

        cluster.node(1).kill();
        browser.await("#verdict", "stuck Nodes 1 .*, 2 .* are down. No calls are served");
        assertThat(browser.text("#figures")).contains("Nodes up 1 of 3", "Objects unknown", "Waiting calls unknown");
        for (String part : List.of("#runs", "#tasks", "#waits")) {
            assertThat(browser.text(part)).containsIgnoringCase("unknown").doesNotContain("Nobody", "No set");
        }
        assertThat(browser.text("#group-detail")).contains("Group 0: stuck");
        browser.saveScreenshot("status-page-two-down.png");

        cluster.node(0).kill();
        browser.await("#verdict", "This node does not answer");
    }

    private static void open(int width) throws Exception {
        open(cluster.credentials().operator(), width);
    }

    private static void open(Path holder, int width) throws Exception {
        browser.open("about:blank", width);
        browser.open(
                "https://%s:%s@%s/"
                        .formatted(
                                holder.getFileName(),
                                Files.readString(holder.resolve("token")).strip(),
                                http),
                width);
    }

    /** How Chromium is told to trust one key. */
    private static String nodesKeyHash() throws Exception {
        try (InputStream pem = Files.newInputStream(cluster.credentials().node().resolve("node.pem"))) {
            byte[] key = CertificateFactory.getInstance("X.509")
                    .generateCertificate(pem)
                    .getPublicKey()
                    .getEncoded();
            return Base64.getEncoder()
                    .encodeToString(MessageDigest.getInstance("SHA-256").digest(key));
        }
    }
}
