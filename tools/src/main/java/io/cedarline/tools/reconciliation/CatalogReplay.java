package io.cedarline.tools.reconciliation;

import io.cedarline.tools.workload.Edit;
import io.cedarline.tools.workload.Listing;
import io.cedarline.tools.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replays each listing's saved edits in the order of their acknowledged versions, and checks the
 * acknowledgements and every feed against that history. It runs after all traffic has ended, on the
 * common pool.
 */
public final class CatalogReplay {
  private static final int BLOCK_SIZE = 4096;
  private static final int LOADED_VERSION = 1;

  private final EditLedger edits;
  private final Workload workload;
  private final List<FeedLedger> feeds;
  private final Set<String> expiredIds;
  private final BiConsumer<String, List<ListingVersion>> observer;
  private final Findings findings;

  /**
   * {@code expiredIds} are the listings that were due to expire and no longer exist. {@code
   * observer} gets the id of each listing and its versions, oldest first, on many threads.
   */
  public CatalogReplay(
      EditLedger edits,
      List<FeedLedger> feeds,
      Set<String> expiredIds,
      BiConsumer<String, List<ListingVersion>> observer,
      Findings findings) {
    this.edits = edits;
    this.workload = edits.getWorkload();
    this.feeds = feeds;
    this.expiredIds = expiredIds;
    this.observer = observer;
    this.findings = findings;
  }

  /** {@code progress} receives increments that add up to the catalog size. */
  public void replayCatalog(LongConsumer progress) {
    replayListings(true, progress);
  }

  /** Makes every check of the edits and feeds, in a time that is proportional to the edits. */
  public void replayEditedListings() {
    replayListings(false, _ -> {});
  }

  private void replayListings(boolean includesUnedited, LongConsumer progress) {
    // Each key is a listing number and an ordinal, so sorting groups the edits of a listing.
    long[] keys = new long[edits.getEditCount()];
    Arrays.parallelSetAll(keys, this::replayOrClassify);
    Arrays.parallelSort(keys);
    IntStream.range(0, Math.ceilDiv(workload.catalogSize(), BLOCK_SIZE))
        .parallel()
        .forEach(block -> progress.accept(replayBlock(block * BLOCK_SIZE, keys, includesUnedited)));
  }

  /** Replays an edit that creates a listing at once, and gives it a key that no block reads. */
  private long replayOrClassify(int ordinal) {
    Edit edit = edits.getEdit(ordinal);
    if (edit instanceof Edit.Create create) {
      new History(create.getDocumentId(), null, 0).replayEdits(new int[] {ordinal});
      return -1;
    }
    return LongColumn.pack(Math.toIntExact(edit.listingNumber()), ordinal);
  }

  private int replayBlock(int firstNumber, long[] keys, boolean includesUnedited) {
    int listingCount = Math.min(BLOCK_SIZE, workload.catalogSize() - firstNumber);
    int searchResult = Arrays.binarySearch(keys, LongColumn.pack(firstNumber, 0));
    int end = searchResult < 0 ? -searchResult - 1 : searchResult;
    for (int number = firstNumber; number < firstNumber + listingCount; number++) {
      int start = end;
      while (end < keys.length && LongColumn.getHigh(keys[end]) == number) {
        end++;
      }
      if (start == end && !includesUnedited) {
        continue;
      }
      int[] ordinals =
          Arrays.stream(keys, start, end)
              .mapToInt(LongColumn::getLow)
              .mapToLong(ordinal -> LongColumn.pack(edits.getVersion(ordinal), ordinal))
              .sorted()
              .mapToInt(LongColumn::getLow)
              .toArray();
      new History(Listing.formatId(number), workload.createListing(number), LOADED_VERSION)
          .replayEdits(ordinals);
    }
    return listingCount;
  }

  /** The state of one listing during its replay. */
  private final class History {
    private final String id;
    private final int[] lastPositions = new int[feeds.size()];
    private final List<ListingVersion> versions = new ArrayList<>();
    private Interval versionStart = Interval.BEFORE_RUN;
    private @Nullable Listing listing;
    private int version;
    private long sequence = -1;

    History(String id, @Nullable Listing listing, int version) {
      this.id = id;
      this.listing = listing;
      this.version = version;
    }

    /** {@code ordinals} are in the order of their acknowledged versions. */
    void replayEdits(int[] ordinals) {
      for (int ordinal : ordinals) {
        if (edits.getOutcome(ordinal) == Outcome.SAVED) {
          applySavedEdit(ordinal);
        }
      }
      boolean exists = listing != null && !expiredIds.contains(id);
      if (listing != null) {
        endVersion(listing, exists ? Interval.AFTER_RUN : Interval.UNBOUNDED);
      }
      observer.accept(id, versions);
      for (int ordinal : ordinals) {
        if (edits.getOutcome(ordinal) != Outcome.SAVED) {
          checkUnsavedEdit(ordinal, exists);
        }
      }
    }

    private void endVersion(Listing ended, Interval end) {
      versions.add(new ListingVersion(ended, versionStart, end));
    }

    private void applySavedEdit(int ordinal) {
      checkAcknowledgement(ordinal);
      Edit edit = edits.getEdit(ordinal);
      Listing previous = listing;
      if (previous != null) {
        endVersion(previous, edits.getCommitInterval(ordinal));
      } else if (!(edit instanceof Edit.Create)) {
        report(Findings.EDITS, Defect.UNEXPECTED, ordinal, "was saved after a delete");
        return;
      }
      switch (edit) {
        case Edit.Create create -> applyChange(ordinal, "create", create.listing());
        case Edit.Update update ->
            applyChange(ordinal, "update", update.applyTo(Objects.requireNonNull(previous)));
        case Edit.Delete _ -> applyChange(ordinal, "delete", null);
      }
    }

    private void checkAcknowledgement(int ordinal) {
      int newVersion = edits.getVersion(ordinal);
      long newSequence = edits.getSequence(ordinal);
      if (newVersion != version + 1) {
        Defect defect = newVersion > version ? Defect.UNEXPECTED : Defect.DUPLICATED;
        report(Findings.EDITS, defect, ordinal, "has version " + newVersion + " after " + version);
      } else if (newSequence <= sequence) {
        report(
            Findings.EDITS,
            Defect.OUT_OF_ORDER,
            ordinal,
            "has _seq_no " + newSequence + " after " + sequence);
      }
      version = newVersion;
      sequence = newSequence;
    }

    private void applyChange(int ordinal, String operation, @Nullable Listing after) {
      listing = after;
      versionStart = edits.getCommitInterval(ordinal);
      if (ordinal < edits.getFirstOrdinal()) {
        return;
      }
      int fingerprint =
          FeedEvent.computeFingerprint(
              edits.getEventIdHash(ordinal), id, operation, sequence, version, after);
      for (int i = 0; i < feeds.size(); i++) {
        FeedLedger feed = feeds.get(i);
        int position = feed.getPosition(ordinal);
        if (position == 0) {
          report(feed.getName(), Defect.MISSING, ordinal, "was saved but not delivered");
          continue;
        }
        if (position < lastPositions[i]) {
          report(
              feed.getName(),
              Defect.OUT_OF_ORDER,
              ordinal,
              "precedes an earlier version, at offset " + (position - 1));
        }
        if (feed.getFingerprint(ordinal) != fingerprint) {
          report(
              feed.getName(),
              Defect.WRONG_CONTENT,
              ordinal,
              "differs from the event at offset " + (position - 1));
        }
        lastPositions[i] = position;
      }
    }

    private void checkUnsavedEdit(int ordinal, boolean exists) {
      Outcome outcome = edits.getOutcome(ordinal);
      if (outcome == Outcome.UNKNOWN) {
        report(Findings.EDITS, Defect.MISSING, ordinal, "got no definite answer");
        return;
      }
      boolean wasNeverCreated = version == 0;
      if (outcome == Outcome.NOT_FOUND && (exists || wasNeverCreated)) {
        report(Findings.EDITS, Defect.WRONG_CONTENT, ordinal, "got a 404, but no edit deleted it");
      } else if (outcome == Outcome.NOOP && !feeds.isEmpty()) {
        report(Findings.EDITS, Defect.WRONG_CONTENT, ordinal, "got a noop without detect_noop");
      }
      for (FeedLedger feed : feeds) {
        if (feed.getPosition(ordinal) > 0) {
          report(feed.getName(), Defect.UNEXPECTED, ordinal, "was delivered but not saved");
        }
      }
    }

    private void report(String subject, Defect defect, int ordinal, String problem) {
      findings.add(
          subject,
          defect,
          "the edit of [%s] with key [%s] %s".formatted(id, edits.getKey(ordinal), problem));
    }
  }
}
