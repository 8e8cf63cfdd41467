package io.cedarline.acceptance.housekeeping;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;

/**
 * Edits its own share of the listings, some far more often than others, and records what was
 * acknowledged. An edit of a listing that would expire renews it. One thread runs it.
 */
final class Editor implements Callable<Map<String, List<Editor.Write>>> {
  static final int COUNT = 4;

  private static final int BULK_SIZE = 10;
  private static final long PAUSE_MILLIS = 10;

  /** An acknowledged write, and when its first attempt was sent. */
  record Write(String eventId, long sentNanos) {}

  private final Catalog catalog;
  private final int editorIndex;
  private final BooleanSupplier running;
  private final Map<String, List<Write>> writes = new HashMap<>();

  Editor(Catalog catalog, int editorIndex, BooleanSupplier running) {
    this.catalog = catalog;
    this.editorIndex = editorIndex;
    this.running = running;
  }

  @Override
  public Map<String, List<Write>> call() throws Exception {
    SplittableRandom random = new SplittableRandom(editorIndex);
    int ownListingCount = Catalog.LISTING_COUNT / COUNT;
    for (int bulk = 0; running.getAsBoolean(); bulk++) {
      StringBuilder body = new StringBuilder();
      for (int i = 0; i < BULK_SIZE; i++) {
        int rank = (int) Math.pow(ownListingCount, random.nextDouble()) - 1;
        body.append("{\"update\":{\"_id\":\"L" + (rank * COUNT + editorIndex) + "\"}}\n");
        body.append("{\"doc\":{\"price\":" + bulk + ",\"ends_at\":\"2100-01-01\"}}\n");
      }
      long sentNanos = System.nanoTime();
      for (JsonNode item : catalog.sendBulk(body.toString(), "edit-" + bulk).get("items")) {
        recordResult(item.get("update"), sentNanos);
      }
      Thread.sleep(PAUSE_MILLIS);
    }
    return writes;
  }

  private void recordResult(JsonNode result, long sentNanos) {
    String id = result.get("_id").asText();
    List<Write> earlier = writes.getOrDefault(id, List.of());
    if (result.get("status").asInt() == 404) {
      assertThat(Catalog.isExpiring(Catalog.parseNumber(result.get("_id"))))
          .as("%s", result)
          .isTrue();
      assertThat(earlier).as("renewals of the expired listing %s", id).isEmpty();
      return;
    }
    assertThat(result.path("_version").asInt()).as("%s", result).isEqualTo(earlier.size() + 2);
    writes
        .computeIfAbsent(id, _ -> new ArrayList<>())
        .add(new Write(result.get("_event_id").asText(), sentNanos));
  }
}
