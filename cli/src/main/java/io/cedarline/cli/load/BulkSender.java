package io.cedarline.cli.load;

import io.cedarline.cli.input.Row;
import io.cedarline.client.CedarlineClient;
import io.cedarline.client.WriteResult;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.RetryPolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Sends one bulk, and requires a definite answer for every row. Thread-safe. */
final class BulkSender {
  /** The answers to the items of a bulk. */
  record Result(
      int writtenCount, int unchangedCount, int expiredCount, List<Row.Rejected> rejections) {}

  private final CedarlineClient client;
  private final String index;

  BulkSender(ApiClient client, String index, Duration retryTimeout) {
    this.client = new CedarlineClient(client, RetryPolicy.withTimeout(retryTimeout));
    this.index = index;
  }

  Result sendItems(List<Item> items, Checkpoint batch) throws IOException {
    List<WriteResult> results =
        client.writeBulk(items.stream().map(item -> item.toWrite(index, batch)).toList());
    int writtenCount = 0;
    int unchangedCount = 0;
    int expiredCount = 0;
    List<Row.Rejected> rejections = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      switch (results.get(i)) {
        case WriteResult.Saved _ -> writtenCount++;
        case WriteResult.Unchanged _ -> unchangedCount++;
        case WriteResult.Rejected(_, var error) when item.hasDerivedId() && error.status() == 409 ->
            unchangedCount++;
        case WriteResult.Failure failure
            when hasExpiredKey(failure) && !item.write().metadata().has("idempotency_key") ->
            expiredCount++;
        case WriteResult.Failure failure
            when failure instanceof WriteResult.Rejected || hasExpiredKey(failure) ->
            rejections.add(new Row.Rejected(item.write().line(), failure.error().reason()));
        case WriteResult.Failure failure ->
            throw new IOException(
                "gave up on line %d: %s. Run the same command again to resume."
                    .formatted(item.write().line(), failure.error().reason()));
      }
    }
    return new Result(writtenCount, unchangedCount, expiredCount, rejections);
  }

  private static boolean hasExpiredKey(WriteResult.Failure failure) {
    return "idempotency_key_expired_exception".equals(failure.error().type());
  }
}
