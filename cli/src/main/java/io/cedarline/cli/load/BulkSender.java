package io.cedarline.cli.load;

import io.cedarline.cli.input.Row;
import io.cedarline.client.CedarlineClient;
import io.cedarline.client.Write;
import io.cedarline.client.WriteResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Sends one bulk, and requires a definite answer for every row. Thread-safe. */
final class BulkSender {
  /** The answers to the items of a bulk. */
  record Result(
      int writtenCount, int unchangedCount, int expiredCount, List<Row.Rejected> rejections) {}

  private static final String VERSION_CONFLICT = "version_conflict_engine_exception";
  private static final int CONTENT_TOO_LONG = 413;
  private static final Set<Integer> ROW_ERROR_STATUSES = Set.of(400, CONTENT_TOO_LONG, 422);

  private final CedarlineClient client;
  private final TargetIndex index;
  private final TargetIndex.Description description;

  BulkSender(CedarlineClient client, TargetIndex index, TargetIndex.Description description) {
    this.client = client;
    this.index = index;
    this.description = description;
  }

  /** Throws unless all bulks so far went to the index that the checkpoint belongs to. */
  void checkIndex() throws IOException {
    index.checkIdentity(description);
  }

  Result sendItems(List<Item> items, Checkpoint batch) throws IOException {
    List<WriteResult> results =
        sendWrites(items.stream().map(item -> item.toWrite(description, batch)).toList());
    int writtenCount = 0;
    int unchangedCount = 0;
    int expiredCount = 0;
    List<Row.Rejected> rejections = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      switch (results.get(i)) {
        case WriteResult.Saved _ -> writtenCount++;
        case WriteResult.Unchanged _ -> unchangedCount++;
        case WriteResult.Rejected(_, var error)
            when item.hasDerivedId() && VERSION_CONFLICT.equals(error.type()) ->
            unchangedCount++;
        case WriteResult.Failure failure
            when hasExpiredKey(failure) && !item.write().metadata().has("idempotency_key") ->
            expiredCount++;
        case WriteResult.Failure failure when isRowError(failure) || hasExpiredKey(failure) ->
            rejections.add(new Row.Rejected(item.write().line(), failure.error().reason()));
        case WriteResult.Failure failure ->
            throw new IOException(
                "gave up on line %d: %s. Run the same command again to resume."
                    .formatted(item.write().line(), failure.error().reason()));
      }
    }
    return new Result(writtenCount, unchangedCount, expiredCount, rejections);
  }

  /**
   * A request has limits for one document, past which all its later writes get a 413. Those are
   * sent again, in order, for as long as each request settles some.
   */
  private List<WriteResult> sendWrites(List<Write> writes) throws IOException {
    List<WriteResult> results = new ArrayList<>(client.writeBulk(writes));
    int sentCount = writes.size();
    while (true) {
      List<Integer> refused =
          IntStream.range(0, writes.size())
              .filter(
                  i ->
                      results.get(i) instanceof WriteResult.Failure failure
                          && failure.error().status() == CONTENT_TOO_LONG)
              .boxed()
              .toList();
      // A write that is left to the next run must not be overtaken.
      boolean hasUnsettledWrite =
          results.stream()
              .anyMatch(
                  result ->
                      result instanceof WriteResult.Failure failure
                          && !isRowError(failure)
                          && !ROW_ERROR_STATUSES.contains(failure.error().status()));
      if (refused.isEmpty() || refused.size() == sentCount || hasUnsettledWrite) {
        return results;
      }
      sentCount = refused.size();
      List<WriteResult> newResults = client.writeBulk(refused.stream().map(writes::get).toList());
      for (int i = 0; i < sentCount; i++) {
        results.set(refused.get(i), newResults.get(i));
      }
    }
  }

  /** Any other refusal concerns the index or the credential, so the row must be sent again. */
  private static boolean isRowError(WriteResult.Failure failure) {
    WriteResult.ErrorDetails error = failure.error();
    return failure instanceof WriteResult.Rejected
        && (ROW_ERROR_STATUSES.contains(error.status())
            || VERSION_CONFLICT.equals(error.type())
            || "document_missing_exception".equals(error.type()));
  }

  private static boolean hasExpiredKey(WriteResult.Failure failure) {
    return "idempotency_key_expired_exception".equals(failure.error().type());
  }
}
