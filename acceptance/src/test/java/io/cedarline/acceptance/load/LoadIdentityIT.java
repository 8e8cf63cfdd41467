package io.cedarline.acceptance.load;

import static io.cedarline.acceptance.load.LoadFixture.assertExit;
import static io.cedarline.acceptance.load.LoadFixture.createName;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpHandlers;
import io.cedarline.acceptance.fixture.CommandProcess.Result;
import io.cedarline.acceptance.fixture.FeedReader;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.IdempotencyKeys;
import io.cedarline.client.http.ApiResponse;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.json.Json;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rows and files count as loaded before, also by release 0.2.0. */
class LoadIdentityIT {
  private static final String DATE_PATTERN = "yyyy-MM-dd HH:mm z";
  private static final String DATE_OPTION = "--date-format=" + DATE_PATTERN;

  private static final String RESEND = "--uncertain-rows=resend";
  private static final String SKIP = "--uncertain-rows=skip";

  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  @TempDir Path directory;

  private final String index = createName();
  private LoadFixture loads;
  private FeedReader feed;
  private Path file;

  @BeforeEach
  void createIndex() throws IOException {
    directory = directory.toRealPath();
    loads = new LoadFixture(cluster, directory);
    feed =
        loads.createIndex(
            index,
            "{'dynamic_templates': [{'code': {'match': 'code', 'mapping': {'type': 'keyword'}}}]}");
    file = directory.resolve("items.csv");
  }

  private Result loadText(String content, String... options) throws IOException {
    return loads.runLoad(Files.writeString(file, content), index, options);
  }

  private List<String> readValues(String field) throws IOException {
    return feed.readAvailableEvents().stream()
        .map(event -> event.path("after").path(field).asText())
        .toList();
  }

  @Test
  void anotherSpellingIsANewRowOnlyIfItsDocumentDiffers() throws IOException {
    assertExit(loadText("code,price\n1.1,12.50\n2.50,3.0\n"), 0, "2 written");
    assertExit(
        loadText("code,price\n1.10,12.5\n2.50,3\n", "--restart"), 0, "1 written, 1 unchanged");
    assertExit(
        loadText("code,price\n2.50,3\n2.50,3.0\n", "--restart"), 0, "1 written, 1 unchanged");
    assertThat(readValues("code")).containsExactly("1.1", "2.50", "1.10", "2.50");
  }

  @Test
  void anotherDateFormatLoadsTheRowsThatItChanges() throws IOException {
    String content = "day\n01/02/2024\n03/03/2024\n";
    assertExit(loadText(content, "--date-format=d/M/yyyy"), 0, "2 written");
    assertExit(loadText(content, "--date-format=M/d/yyyy", "--restart"), 0, "1 written");
    assertThat(readValues("day")).containsExactly("2024-02-01", "2024-03-03", "2024-01-02");
  }

  @Test
  void digitsAreANewRowOnlyIfTheyAreReadAsAnotherDate() throws Exception {
    String content = "day\n20240102\n";
    assertExit(loadText(content), 0, "1 written");
    loads.rollOver(index, "day", "date");
    assertExit(loadText(content, "--date-format=yyyyMMdd", "--restart"), 0, "0 written");
    file = directory.resolve("dates.csv");
    content = "day\n01022024\n03032024\n";
    assertExit(loadText(content, "--date-format=MMddyyyy"), 0, "2 written");
    assertExit(loadText(content, "--date-format=ddMMyyyy", "--restart"), 0, "1 written");
    assertThat(readValues("day"))
        .containsExactly("20240102", "2024-01-02", "2024-03-03", "2024-02-01");
  }

  @Test
  void epochMillisecondsAreANewRowOnlyIfTheyAreReadAsAnotherDate() throws IOException {
    loads.sendRequest("PUT", "/" + index + "/_mapping", "{'properties':{'day':{'type':'date'}}}");
    String content = "day\n240131103000\n1706697000000\n";
    assertExit(loadText(content), 0, "2 written");
    assertExit(loadText(content, "--date-format=yyMMddHHmmss", "--restart"), 0, "1 written");
    assertThat(readValues("day"))
        .containsExactly("240131103000", "1706697000000", "2024-01-31T10:30:00");
  }

  @Test
  void aResumedLoadKeepsTheOrderOfAnIdUnderANewMapping() throws IOException {
    String path = "/" + index + "/_mapping";
    loads.sendRequest("PUT", path, "{'dynamic': false}");
    Files.writeString(file, "_id,model\na,12b\nb,7\nc,8\na,12\n");
    assertExit(
        loads.runLoadWithFault(file, index, 0, loads.createInterruption(true)), 1, "interrupted");
    loads.sendRequest("PUT", path, "{'properties': {'model': {'type': 'keyword'}}}");
    assertExit(loads.runLoad(file, index), 3, "3 written");
    assertThat(readValues("model")).containsExactly("7", "8", "12");
  }

  @Test
  void aResumedLoadKeepsItsConversionsInAnIndexThatHasBecomeStrict() throws IOException {
    String path = "/" + index + "/_mapping";
    loads.sendRequest(
        "PUT",
        path,
"""
{'dynamic_templates': [
  {'a': {'match_mapping_type': 'double', 'mapping': {'type': 'double'}}},
  {'b': {'match': 'day', 'mapping': {'type': 'date', 'format': 'yyyy-MM-dd||epoch_millis'}}}]}
""");
    Files.writeString(file, "_id,price,day\n" + "a,20.00,31/01/2024\n".repeat(7));
    assertExit(
        loads.runLoadWithFault(file, index, 0, loads.createInterruption(true)), 1, "interrupted");
    loads.sendRequest("PUT", path, "{'dynamic': 'strict'}");
    assertExit(loads.runLoad(file, index), 0, "7 written");
    assertThat(readValues("day")).hasSize(7).containsOnly("2024-01-31");
  }

  @Test
  void aRowThatRequiresAnAliasIsRejectedInALoadIntoAnIndex() throws IOException {
    file = directory.resolve("a.ndjson");
    String content =
        "{\"index\":{\"require_alias\":true}}\n{}\n" + "{\"index\":{}}\n{}\n".repeat(6);
    assertExit(loadText(content), 3, "Rejected line 1", "6 written");
  }

  @Test
  void aLookupThatExceedsTheResponseLimitIsDivided() throws IOException {
    writeLegacyLoad("code\n7\n", "{'code':7}", null, true);
    Files.writeString(file, "code\n7\n8\n");
    HttpHandler limit =
        exchange -> {
          ApiResponse response = FaultProxy.forwardRequest(cluster, exchange);
          String body =
              response.parseJson().path("docs").size() > 1
                  ? "{\"docs\":[{\"error\":{\"type\":\"content_too_long_exception\"}}]}"
                  : response.getText();
          HttpHandlers.of(200, Headers.of(), body).handle(exchange);
        };
    try (FaultProxy proxy = new FaultProxy(cluster, "_mget", 0, limit)) {
      assertExit(
          loads.runCommand(proxy.getUrl(), file, index, "--restart", "--retry-timeout=10s"),
          0,
          "1 written, 1 unchanged");
    }
  }

  @Test
  void anIndexWithTemplatesIsLoadedIfMappingsAreForbidden() throws IOException {
    Files.writeString(file, "price\n20\n19.99\n");
    HttpHandler refusal = HttpHandlers.of(403, Headers.of(), "forbidden");
    try (FaultProxy proxy = new FaultProxy(cluster, "_mapping", 0, refusal)) {
      assertExit(loads.runCommand(proxy.getUrl(), file, index), 0, "Warning", "2 written");
    }
    assertThat(loads.sendRequest("GET", "/" + index + "/_mapping", "").findPath("price"))
        .hasToString("{\"type\":\"float\"}");
    assertExit(loads.runLoad(file, index, "--restart"), 0, "0 written");
  }

  @Test
  void aCopyHasItsOwnIdsAndAMovedFileKeepsThem() throws IOException {
    assertExit(loadText("title\nlamp\n"), 0, "1 written");
    file = directory.resolve("copy.csv");
    assertExit(loadText("title\nlamp\n"), 1, "has the content", "items.csv");
    assertExit(loadText("title\nlamp\n", "--restart"), 1, "has the content");
    assertExit(loadText("title\nlamp\n", RESEND), 0, "1 written");
    assertExit(loadText("title\nlamp\nsofa\n", "--restart"), 0, "1 written, 1 unchanged");
    file = Files.move(file, directory.resolve("moved.csv"));
    assertExit(loads.runLoad(file, index, "--restart"), 0, "0 written, 2 unchanged");
    assertExit(loadText("title\nsofa\ndesk\n", "--restart"), 0, "1 written, 1 unchanged");
    file = directory.resolve("items.csv");
    assertExit(
        loadText("title\nlamp\nsofa\n", "--restart", "--uncertain-rows=resend"),
        0,
        "1 written, 1 unchanged");
    file = directory.resolve("copy.csv");
    assertExit(loadText("title\ndesk\n", "--restart"), 1, "have changed separately");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void rowsWithOwnKeysAreAppliedOnceAfterTheirAliasChanges(boolean moves, boolean removes)
      throws IOException {
    String alias = createName();
    String nextIndex = createName();
    FeedReader nextFeed = loads.createIndex(nextIndex, "{}");
    loads.sendRequest("PUT", "/" + index + "/_alias/" + alias, "");
    String item = "{\"index\":{\"_id\":\"ID\",\"idempotency_key\":\"edit\"}}\n{}\n";
    file =
        Files.writeString(
            directory.resolve("outbox.ndjson"),
            IntStream.range(0, 15).mapToObj(i -> item.replace("ID", "L" + i)).collect(joining()));
    HttpHandler change =
        exchange -> {
          if (moves) {
            loads.moveAlias(alias, index, nextIndex);
          } else {
            loads.sendRequest("DELETE", "/" + index + "/_alias/" + alias, "");
          }
          FaultProxy.forwardExchange(cluster, exchange);
        };
    assertExit(loads.runLoadWithFault(file, alias, 1, change), 1, "--index " + index);
    if (moves && removes) {
      loads.sendRequest("DELETE", "/" + nextIndex + "/_alias/" + alias, "");
    }
    assertExit(loads.runLoad(file, index), 0, "15 written");
    assertThat(nextFeed.readAvailableEvents()).hasSize(moves ? 5 : 0);
    assertThat(feed.readAvailableEvents()).hasSize(moves ? 10 : 15);
    assertThat(cluster.getClient().get("/" + alias).status()).isEqualTo(removes ? 404 : 200);
  }

  @Test
  void aBadRowIsRejectedAfterALostResponse() throws IOException {
    loads.sendRequest("PUT", "/" + index + "/_settings", "{'index.mapping.total_fields.limit': 2}");
    file =
        Files.writeString(directory.resolve("a.ndjson"), "{\"a\":1}\n{\"b\":1,\"c\":1,\"d\":1}\n");
    AtomicBoolean hasLostResponse = new AtomicBoolean();
    HttpHandler fault =
        exchange -> {
          if (hasLostResponse.getAndSet(true)) {
            FaultProxy.forwardExchange(cluster, exchange);
          } else {
            FaultProxy.forwardRequest(cluster, exchange);
            exchange.close();
          }
        };
    assertExit(loads.runLoadWithFault(file, index, 0, fault), 3, "Rejected line 2", "1 written");
  }

  /** Leaves the document and the checkpoint of release 0.2.0 for a file with one row. */
  private void writeLegacyLoad(String content, String document, String id, boolean isFinished)
      throws IOException {
    String body = document.replace('\'', '"');
    byte[] hash = Arrays.copyOf(DigestUtils.sha256(file + "\n" + body), 15);
    Instant keyTime = Instant.ofEpochMilli(System.currentTimeMillis());
    String action =
        "{'%s': {'_id': '%s', 'idempotency_key': '%s'}}"
            .formatted(
                id == null ? "create" : "index",
                id == null ? Base64.getUrlEncoder().encodeToString(hash) + "-1" : id,
                IdempotencyKeys.deriveKey(keyTime, "7/0"));
    loads.sendRequest("POST", "/" + index + "/_bulk", action + "\n" + body + "\n");
    ObjectNode checkpoint = Json.MAPPER.createObjectNode();
    checkpoint
        .put("path", file.toString())
        .put("options", "[null, CSV, UTF-8, 0, null, null, " + DATE_PATTERN + "]")
        .put("firstRow", isFinished ? 1 : 0)
        .put("endRow", 1)
        .put("keyMillis", keyTime.toEpochMilli())
        .put("keyNonce", 7)
        .putObject("counts")
        .put("writtenCount", isFinished ? 1 : 0)
        .put("unchangedCount", 0)
        .put("rejectedCount", 0)
        .put("skippedCount", 0);
    String uuid = loads.sendRequest("GET", "/" + index, "").findPath("uuid").asText();
    Path path =
        Files.createDirectories(loads.getStateDirectory().resolve(uuid))
            .resolve(DigestUtils.sha256Hex(content) + ".checkpoint");
    new AtomicFile<>(new FileSystemDisk(), path, 1, Codec.ofJson(ObjectNode.class))
        .write(checkpoint);
  }

  @ParameterizedTest
  @ValueSource(strings = {"resumed", "restarted", "without checkpoint"})
  void findsTheRowsOfALegacyLoad(String scenario) throws IOException {
    String content = "code,listed,region,note\n7,2024-01-31 10:30 PST,NA,NULL\n";
    writeLegacyLoad(
        content, "{'code':7,'listed':'2024-01-31T10:30:00'}", null, !scenario.equals("resumed"));
    if (scenario.equals("without checkpoint")) {
      loads.discardCheckpoints();
    } else {
      assertExit(loadText(content, DATE_OPTION), 0, "1 written");
    }
    content += "8,2024-01-31 10:30 PST,NA,scratched\n";
    assertExit(loadText(content, DATE_OPTION, "--restart"), 0, "1 written, 1 unchanged");
    loads.discardCheckpoints();
    assertExit(loadText(content, DATE_OPTION), 1, "line 2", "null marker");
    assertExit(loadText(content, DATE_OPTION, SKIP), 0, "2 unchanged");
    assertThat(readValues("region")).containsExactly("", "NA");
  }

  @Test
  void aLegacyRowInFlightGetsItsOutcomeAndLaterRowsKeepNa() throws IOException {
    String content = "_id,code,region\na,7,NA\nb,8,NA\n";
    writeLegacyLoad(content, "{'code':7}", "a", false);
    assertExit(loadText(content, DATE_OPTION), 0, "2 written");
    assertThat(readValues("region")).containsExactly("", "NA");
  }

  @Test
  void stopsIfTheTypesOfALegacyLoadAreUnknown() throws Exception {
    String content = "size\n7\n";
    writeLegacyLoad(content, "{'size':'7'}", null, true);
    loads.rollOver(index, "size", "long");
    assertExit(loadText(content, DATE_OPTION), 0, "nothing is sent");
    assertExit(loadText(content, DATE_OPTION, "--restart"), 1, "only 0 of them", "line 2");
    assertThat(feed.readAvailableEvents()).hasSize(1);
    assertExit(loadText("size\n8\n", "--restart", "--uncertain-rows=resend"), 0, "1 written");
  }

  @Test
  void stopsIfALegacyLoadMayHaveUsedTheSymbolicLink() throws IOException {
    writeLegacyLoad("size\n7\n", "{'size':7}", null, true);
    Path link = directory.resolve("latest.csv");
    Files.createSymbolicLink(
        link, Files.writeString(directory.resolve("next.csv"), "size\n7\n8\n"));
    assertExit(loads.runLoad(link, index, DATE_OPTION, "--restart"), 1, "symbolic link");
    Files.copy(link, file);
    Files.delete(link);
    Files.createSymbolicLink(link, file);
    assertExit(loads.runLoad(link, index, DATE_OPTION, "--restart"), 0, "1 written, 1 unchanged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"7,", "8,DE"})
  void aLegacyRowThatGainsNaIsANewRow(String unchangedRow) throws IOException {
    loads.sendRequest(
        "PUT", "/" + index + "/_mapping", "{'properties': {'country': {'type': 'keyword'}}}");
    writeLegacyLoad("size,country\n7,\n", "{'size':7}", null, true);
    writeLegacyLoad("size,country\n8,DE\n", "{'size':8,'country':'DE'}", null, true);
    assertExit(
        loadText("size,country\n7,NA\n" + unchangedRow, "--restart"), 0, "1 written, 1 unchanged");
    assertThat(readValues("country")).containsExactly("", "DE", "NA");
  }

  @Test
  void aRunThatSendsNothingKeepsTheOrderOfLegacyLoads() throws IOException {
    writeLegacyLoad("_id,size\na,7\n", "{'size':7}", "a", true);
    try (Stream<Path> paths = Files.walk(loads.getStateDirectory())) {
      assertThat(paths).allMatch(path -> path.toFile().setLastModified(1000));
    }
    writeLegacyLoad("_id,size\nb,8\n", "{'size':8}", "b", false);
    Path archive = Files.writeString(directory.resolve("archive.csv"), "_id,size\na,7\n");
    assertExit(loads.runLoad(archive, index, DATE_OPTION), 0, "nothing is sent");
    assertExit(loadText("_id,size\nb,8\n", DATE_OPTION, "--restart"), 0, "Resuming");
    assertThat(readValues("size")).containsExactly("7", "8");
  }

  @Test
  void rotatedAndArchivedFilesKeepTheirIds() throws IOException {
    Path yesterday = Files.writeString(directory.resolve("yesterday.csv"), "title\nlamp\n");
    assertExit(loads.runLoad(yesterday, index), 0, "1 written");
    assertExit(loadText("title\nsofa\n"), 0, "1 written");
    Path archive = Files.move(yesterday, directory.resolve("archive.csv"));
    Files.move(file, yesterday);
    assertExit(loads.runLoad(yesterday, index), 0, "nothing is sent");
    assertExit(loadText("title\ndesk\n", "--restart"), 0, "1 written");
    assertExit(loads.runLoad(yesterday, index, "--restart"), 0, "1 unchanged");
    assertExit(loads.runLoad(archive, index, "--restart"), 0, "1 unchanged");
    assertExit(loadText("title\ndesk\nrug\n", "--restart"), 0, "1 written");
    assertThat(readValues("title")).containsExactly("lamp", "sofa", "desk", "rug");
  }

  @ParameterizedTest
  @ValueSource(strings = {"price,size\n12.5,7\n", "size,price\n7,12.50\n"})
  void aRespelledRowKeepsItsIdInACopyOfItsIndex(String content) throws IOException {
    assertExit(loadText("price,size\n12.50,7\n"), 0, "1 written");
    assertExit(loadText(content, "--restart"), 0, "1 unchanged");
    String copy = createName();
    loads.createIndex(copy, "{}");
    String id = feed.readAvailableEvents().getFirst().get("id").asText();
    loads.sendRequest("PUT", "/" + copy + "/_doc/" + id, "{'price':12.5}");
    assertExit(loads.runLoad(file, copy), 0, "0 written, 1 unchanged");
  }

  @Test
  void aCorrectionOfAMisreadDateIsANewRow() throws IOException {
    assertExit(loadText("day\n03/02/2024\n12/25/2024\n"), 0, "2 written");
    assertExit(loadText("day\n03/02/2024\n25/12/2024\n", "--restart"), 0, "1 written");
    assertExit(loadText("day\n2024-02-03\n2024-12-25\n", "--restart"), 0, "0 written");
    assertThat(readValues("day")).containsExactly("2024-03-02", "2024-12-25", "2024-02-03");
  }

  @Test
  void otherOptionsAndSpellingsAddNoRowWithoutTheStateDirectory() throws IOException {
    assertExit(loadText("price,day\n12.50,2024-01-31\n"), 0, "1 written");
    loads.discardCheckpoints();
    assertExit(
        loadText("price;day\n12,5;31/01/2024\n", "--date-format=d/M/yyyy"), 0, "1 unchanged");
  }

  @Test
  void otherOptionsAndSpellingsAddNoRowAfterAChangeOfType() throws Exception {
    String content = "zip,price,day\n90210,12.50,25/12/2024\n";
    assertExit(loadText(content), 0, "1 written");
    loads.rollOver(index, "zip", "keyword");
    assertExit(loadText(content, "--restart", "--date-format=d/M/yyyy"), 0, "1 unchanged");
    assertExit(loadText(content.replace(".50", ".5"), "--restart"), 0, "1 unchanged");
  }

  @Test
  void anEarlierTargetOfALinkKeepsItsIdsInACopyOfItsIndex() throws IOException {
    assertExit(loadThroughLink("1", index), 0, "1 written");
    assertExit(loadThroughLink("2", index), 0, "1 written");
    String copy = createName();
    loads.createIndex(copy, "{}");
    String id = feed.readAvailableEvents().getLast().get("id").asText();
    loads.sendRequest("PUT", "/" + copy + "/_doc/" + id, "{'size':2}");
    assertExit(loadThroughLink("3", copy), 0, "1 written");
    assertExit(loadThroughLink("2", copy), 0, "0 written");
    assertExit(loadThroughLink("3-4", copy), 0, "1 written, 1 unchanged");
    assertExit(loadThroughLink("2-3", copy), 1, "rows of two loaded files");
  }

  @ParameterizedTest
  @CsvSource({
    "day-%d.csv, 'size\n%d'",
    "day-%d/items.csv, 'size\n%d'",
    "day-%d.ndjson, '{\"size\":%d}'"
  })
  void aSecondLinkTargetKeepsItsIdsWithoutTheStateDirectory(String pathFormat, String contentFormat)
      throws IOException {
    Path link = directory.resolve("current" + pathFormat.substring(pathFormat.indexOf('.')));
    for (int day = 1; day <= 2; day++) {
      Path target = directory.resolve(pathFormat.formatted(day));
      Files.createDirectories(target.getParent());
      Files.deleteIfExists(link);
      Files.createSymbolicLink(link, Files.writeString(target, contentFormat.formatted(day)));
      assertExit(loads.runLoad(link, index, "--restart"), 0, "1 written");
    }
    loads.discardCheckpoints();
    assertExit(loads.runLoad(link, index), 1, "day-1", "no row was written");
    assertExit(loads.runLoad(link, index, SKIP), 0, "0 written, 1 unchanged");
    assertExit(loads.runLoad(link, index, "--restart"), 0, "0 written, 1 unchanged");
    assertThat(readValues("size")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource({SKIP + ", '1 written, 1 unchanged'", RESEND + ", 2 written"})
  void aPartlyLoadedLinkTargetNeedsADecisionWithoutTheStateDirectory(
      String option, String expectedCounts) throws IOException {
    assertExit(loadThroughLink("1", index), 0, "1 written");
    assertExit(loadThroughLink("2", index), 0, "1 written");
    loads.discardCheckpoints();
    assertExit(loadThroughLink("2-3", index), 1, "1.csv", "no row was written");
    assertExit(loads.runLoad(file, index, option), 0, expectedCounts);
    loads.discardCheckpoints();
    Result result = loads.runLoad(file, index);
    if (option.equals(SKIP)) {
      assertExit(result, 1, "1.csv", "no row was written");
      result = loads.runLoad(file, index, SKIP);
    }
    assertExit(result, 0, "0 written, 2 unchanged");
  }

  @Test
  void aLinkTargetDoesNotTakeTheIdsOfARecordedSibling() throws IOException {
    Path sibling = Files.writeString(directory.resolve("sibling.csv"), "size\n1\n2\n");
    assertExit(loads.runLoad(sibling, index), 0, "2 written");
    assertExit(loadThroughLink("1", index), 0, "1 written");
  }

  @Test
  void aRowThatOneLoadLacksKeepsItsIdInACopyOfItsIndex() throws IOException {
    assertExit(loadText("price,size\n1,7\n2,8\n"), 0, "2 written");
    String copy = createName();
    loads.createIndex(copy, "{}");
    for (var event : feed.readAvailableEvents()) {
      String path = "/" + copy + "/_doc/" + event.get("id").asText();
      loads.sendRequest("PUT", path, event.get("after").toString());
    }
    assertExit(loads.runLoad(Files.writeString(file, "price,size\n1,7\n"), copy), 0, "0 written");
    Files.writeString(file, "size,price\n7,1\n8,2\n9,3\n");
    assertExit(loads.runLoad(file, copy, "--restart"), 0, "1 written, 2 unchanged");
  }

  @Test
  void onlyAnEmptyIndexLimitsTheLookupsForEarlierIndices() throws IOException {
    assertExit(loadThroughLink("0", index), 0, "1 written");
    assertExit(loadThroughLink("1", index), 0, "1 written");
    List<Integer> lookupCounts = new ArrayList<>();
    for (int day = 2; day <= 5; day++) {
      String emptyIndex = createName();
      loads.createIndex(emptyIndex, "{}");
      Files.delete(file);
      Files.createSymbolicLink(
          file, Files.writeString(directory.resolve(day + ".csv"), "size\n" + day));
      AtomicInteger lookupCount = new AtomicInteger();
      HttpHandler counter =
          exchange -> {
            lookupCount.incrementAndGet();
            FaultProxy.forwardExchange(cluster, exchange);
          };
      try (FaultProxy proxy = new FaultProxy(cluster, "_mget", 0, counter)) {
        assertExit(loads.runCommand(proxy.getUrl(), file, emptyIndex), 0, "1 written");
      }
      lookupCounts.add(lookupCount.get());
    }
    assertThat(lookupCounts.get(3)).isEqualTo(lookupCounts.get(2));
    String copy = createName();
    loads.createIndex(copy, "{}");
    String id = feed.readAvailableEvents().getLast().get("id").asText();
    loads.sendRequest("PUT", "/" + copy + "/_doc/" + id, "{'size':1}");
    assertExit(loadThroughLink("1", copy), 0, "0 written");
  }

  /** {@code sizes} names the link's target, and has its rows between hyphens. */
  private Result loadThroughLink(String sizes, String indexName) throws IOException {
    Files.deleteIfExists(file);
    Files.createSymbolicLink(
        file,
        Files.writeString(directory.resolve(sizes + ".csv"), "size\n" + sizes.replace('-', '\n')));
    return loads.runLoad(file, indexName, "--restart");
  }

  @Test
  void aLoadedPathWithTheContentOfAnotherLegacyFileNeedsADecision() throws IOException {
    writeLegacyLoad("size\n7\n", "{'size':7}", null, true);
    file = directory.resolve("north.csv");
    assertExit(loadText("size\n8\n"), 0, "1 written");
    assertExit(loadText("size\n7\n", "--restart"), 1, "has the content");
    assertExit(loadText("size\n7\n", "--restart", RESEND), 0, "1 written");
  }

  @Test
  void aFileThatEqualsADeletedOneNeedsADecision() throws IOException {
    Path next = Files.writeString(directory.resolve("next.csv"), "title\nlamp\n");
    assertExit(loadText("title\nlamp\n"), 0, "1 written");
    Files.delete(file);
    assertExit(loads.runLoad(next, index), 1, "has the content");
    assertExit(loads.runLoad(next, index, RESEND), 0, "1 written");
    assertExit(loads.runLoad(next, index, RESEND), 0, "nothing is sent");
    file = directory.resolve("download.csv");
    assertExit(loadText("title\nlamp\n", SKIP), 0, "nothing is sent");
    assertExit(loadText("title\nlamp\nsofa\n", "--restart"), 0, "1 written");
    assertThat(readValues("title")).containsExactly("lamp", "lamp", "sofa");
  }

  @Test
  void aFileThatIsRenamedOntoALoadedPathKeepsItsIdsAsItGrows() throws IOException {
    Path today = Files.writeString(directory.resolve("today.csv"), "title\nsofa\n");
    assertExit(loadText("title\nlamp\n"), 0, "1 written");
    assertExit(loads.runLoad(today, index), 0, "1 written");
    Files.move(today, file, StandardCopyOption.REPLACE_EXISTING);
    assertExit(loads.runLoad(file, index), 0, "nothing is sent");
    assertExit(loadText("title\nsofa\ndesk\n", "--restart"), 0, "1 written");
    assertExit(loadText("title\nsofa\nlamp\n", "--restart"), 1, "rows of two loaded files");
    assertExit(loadText("title\nlamp\nrug\n", "--restart"), 0, "1 written");
    assertThat(readValues("title")).containsExactly("lamp", "sofa", "desk", "rug");
  }

  @ParameterizedTest
  @CsvSource({"csv, 'size\n7'", "ndjson, '{\"size\":7}'"})
  void aRenamedFileKeepsItsIdsOnlyInACopyOfItsIndex(String extension, String content)
      throws IOException {
    file = directory.resolve("first." + extension);
    assertExit(loadText(content), 0, "1 written");
    Path renamed = Files.move(file, directory.resolve("second." + extension));
    assertExit(loads.runLoad(renamed, index), 0, "nothing is sent");
    String copy = createName();
    loads.createIndex(copy, "{}");
    String id = feed.readAvailableEvents().getFirst().get("id").asText();
    loads.sendRequest("PUT", "/" + copy + "/_doc/" + id, "{'size':7}");
    assertExit(loads.runLoad(renamed, copy), 0, "0 written, 1 unchanged");
    String unrelated = createName();
    loads.createIndex(unrelated, "{}");
    assertExit(loads.runLoad(renamed, unrelated), 0, "1 written");
    loads.discardCheckpoints();
    assertExit(loads.runLoad(renamed, unrelated), 0, "0 written, 1 unchanged");
  }

  @Test
  void aLoadAfterALegacyOneStaysTheLatestIfTheFileTimesChange() throws IOException {
    writeLegacyLoad("_id,size\na,7\n", "{'size':7}", "a", true);
    assertExit(loadText("_id,size\na,8\n", DATE_OPTION, "--restart"), 0, "1 written");
    try (Stream<Path> paths = Files.walk(loads.getStateDirectory())) {
      assertThat(paths)
          .allMatch(path -> path.toFile().setLastModified(System.currentTimeMillis() + 60_000));
    }
    assertExit(loads.runLoad(file, index, DATE_OPTION), 0, "nothing is sent");
    assertExit(loadText("_id,size\na,7\n", DATE_OPTION), 1, "has changed");
  }

  @Test
  void findsLegacyRowsThatDifferedOnlyInANullMarker() throws IOException {
    String content = "size,note\n7,NULL\n7,\n";
    writeLegacyLoad(content, "{'size':7}", null, true);
    String id = feed.readAvailableEvents().getFirst().get("id").asText().replaceFirst("1$", "2");
    loads.sendRequest("PUT", "/" + index + "/_doc/" + id, "{'size':7}");
    assertExit(loadText(content + "8,used\n", "--restart"), 0, "1 written, 2 unchanged");
  }
}
