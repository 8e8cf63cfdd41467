package io.cedarline.acceptance.differential;

import static io.cedarline.acceptance.differential.RandomChoices.createObject;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Generates requests of the document API on a few ids, so that they meet each other's effects. */
final class RandomWrites {
  /** {@code path} follows the name of the index. */
  record Request(String method, String path, @Nullable Object body) {}

  private final RandomChoices random;
  private final RandomIndex index;

  RandomWrites(RandomChoices random, RandomIndex index) {
    this.random = random;
    this.index = index;
  }

  Request createRequest() {
    String id = pickId();
    return switch (random.nextInt(0, 9)) {
      case 0 -> new Request("PUT", "/_doc/" + id, createDocument());
      // Of a conflict and a mapping error, the two engines report different ones.
      case 1 -> new Request("PUT", "/_doc/" + id + pickVersion(), index.createDocument());
      case 2 -> new Request("PUT", "/_create/" + id, index.createDocument());
      case 3, 4 -> new Request("POST", "/_update/" + id, createUpdate());
      case 5 -> new Request("GET", "/_doc/" + id + pickProjection(), null);
      case 6 -> new Request("GET", "/_source/" + id, null);
      case 7 ->
          new Request(
              "POST",
              "/_mget" + pickProjection(),
              createObject("ids", random.createList(1, 3, this::pickId)));
      default ->
          new Request(
              "POST", "/_bulk", String.join("", random.createList(1, 4, this::createBulkItem)));
    };
  }

  /** The peer raises the version of an absent document that is deleted, so this one is created. */
  List<Request> createIndexAndDelete() {
    String path = "/_doc/" + pickId();
    return List.of(
        new Request("PUT", path, createObject()),
        new Request("DELETE", path + pickVersion(), null));
  }

  private String pickId() {
    return "w" + random.nextInt(0, 30);
  }

  private String pickVersion() {
    return random.isOneIn(3)
        ? "?version=%d&version_type=%s"
            .formatted(random.nextInt(0, 40), random.pick("external", "external_gte"))
        : "";
  }

  private Object pickProjection() {
    return random.pick(
        "",
        "?_source=false",
        "?_source_includes=object.*&_source_excludes=*.text1",
        "?stored_fields=keyword0,integer0,date0,ip0,text0",
        "?stored_fields=_source,boolean0");
  }

  /** One document in ten has a value that its field refuses. */
  private ObjectNode createDocument() {
    ObjectNode document = index.createDocument();
    if (random.isOneIn(10)) {
      document.put(
          (String) random.pick("integer0", "decimal0", "date0", "boolean0", "ip0", "object"),
          "no value");
    }
    return document;
  }

  private ObjectNode createUpdate() {
    ObjectNode update =
        createObject(
            "doc",
            random.isOneIn(3) ? createObject() : createDocument(),
            "detect_noop",
            random.isOneIn(2));
    random.addOption(update, "_source", true, "object");
    if (random.isOneIn(2)) {
      random.addOption(update, "doc_as_upsert", true);
    } else {
      random.addOption(update, "upsert", createDocument());
    }
    return update;
  }

  private String createBulkItem() {
    Object action = random.pick("index", "create", "update");
    return "%s\n%s\n"
        .formatted(
            createObject(action, createObject("_id", pickId())),
            action.equals("update") ? createUpdate() : index.createDocument());
  }
}
