package io.cedarline.client.feed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ApiResponse;
import io.cedarline.client.http.ClientJson;
import io.cedarline.client.http.RetryPolicy;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The requests of one pull consumer. All are idempotent, and retried. It holds no position. */
public final class FeedConsumer {
  private final ApiClient client;
  private final ApiClient readClient;
  private final RetryPolicy retryPolicy;
  private final String name;
  private final String path;

  public FeedConsumer(ApiClient client, RetryPolicy retryPolicy, String name) {
    this.client = client;
    readClient = client.withIdleTimeout();
    this.retryPolicy = retryPolicy;
    this.name = name;
    path = "/_feed/" + ApiClient.encodeComponent(name);
  }

  public String getName() {
    return name;
  }

  public FeedConsumer withRetryPolicy(RetryPolicy policy) {
    return new FeedConsumer(client, policy, name);
  }

  /** Creates the consumer for the client writes to {@code index} from now on, unless it exists. */
  public void create(String index) throws IOException {
    sendUpdate("PUT", "", createObject().put("index", index));
  }

  /** As {@link #create}, but each existing document first appears once as a {@code copy} event. */
  public void createWithSnapshot(String index) throws IOException {
    sendUpdate("PUT", "", createObject().put("index", index).put("start", "snapshot"));
  }

  /**
   * As {@link #create}, for the writes from {@code start} on. Fails with a 410 if those are not
   * retained.
   */
  public void createAtTime(String index, Instant start) throws IOException {
    sendUpdate("PUT", "", createObject().put("index", index).put("start", start.toEpochMilli()));
  }

  /** Returns the consumer's configuration, {@code uuid}, state and lag. */
  public JsonNode fetchStatus() throws IOException {
    return client.sendWithRetries("GET", path, null, retryPolicy).requireSuccess();
  }

  /** Reads from {@code cursor}, or from the committed position if that is null. */
  public FeedPage readPage(@Nullable String cursor, ReadOptions options) throws IOException {
    ObjectNode request = createObject();
    request.put("max_events", options.maxEventCount());
    request.put("wait", options.maxWait().toMillis() + "ms");
    request.putObject("slice").put("id", options.sliceId()).put("max", options.sliceCount());
    if (cursor != null) {
      request.put("cursor", cursor);
    }
    ApiResponse response =
        readClient.sendWithRetries("POST", path + "/_read", request.toString(), retryPolicy);
    response.checkSuccess();
    FeedPage page = FeedPageParser.parsePage(cursor, response.body());
    if (!page.unavailableRanges().isEmpty()) {
      client.advanceToNextNode();
    }
    return page;
  }

  /** Releases the history before {@code cursor}, whose events must be durable elsewhere. */
  public void commit(String cursor) throws IOException {
    sendUpdate("POST", "/_commit", createObject().put("cursor", cursor));
  }

  private void sendUpdate(String method, String pathSuffix, ObjectNode body) throws IOException {
    String target = path + pathSuffix + "?timeout=" + client.formatServerTimeout();
    client.sendWithRetries(method, target, body.toString(), retryPolicy).checkSuccess();
  }

  private static ObjectNode createObject() {
    return ClientJson.MAPPER.createObjectNode();
  }
}
