package io.cedarline.search.batch;

import io.cedarline.search.resident.DocumentSet;
import io.cedarline.search.resident.Segment;
import io.cedarline.search.resident.SortedInts;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Scans a {@link Disjunction} in document order. For each range of documents, it evaluates every
 * branch alone and merges their matches. The searching thread owns an instance.
 */
final class BranchScanner {
  /** A range has about this many candidates, so that a consumer can stop early. */
  private static final int CANDIDATES_PER_RANGE = 4096;

  private static final int MIN_WINDOWS_PER_RANGE = 4;

  private final Scanner scanner;
  private final Scratch scratch = Scratch.getForCurrentThread();
  private final IntArrayList branchMatches = new IntArrayList();
  private IntArrayList matches = new IntArrayList();
  private IntArrayList mergeBuffer = new IntArrayList();
  private @Nullable Split lastSplit;

  private record Split(AndFilter filter, List<SetFilter> cover, @Nullable Disjunction result) {}

  BranchScanner(Scanner scanner) {
    this.scanner = scanner;
  }

  /** Returns {@link Disjunction#split}, which is computed once for the segments of a pass. */
  @Nullable Disjunction findDisjunction(AndFilter filter, List<SetFilter> cover) {
    if (lastSplit == null || !lastSplit.filter.equals(filter) || !lastSplit.cover.equals(cover)) {
      lastSplit = new Split(filter, cover, Disjunction.split(filter, cover));
    }
    return lastSplit.result;
  }

  /** Returns false if the scan ended early. The leads have {@code candidateCount} documents. */
  boolean scanBranches(
      Segment segment, Disjunction disjunction, long candidateCount, Scanner.Consumer consumer)
      throws IOException {
    long rangeLength =
        Window.SIZE
            * Math.max(
                MIN_WINDOWS_PER_RANGE,
                Math.ceilDiv(
                    (long) CANDIDATES_PER_RANGE * segment.maxDoc(), candidateCount * Window.SIZE));
    boolean continues = true;
    for (long start = 0; start < segment.maxDoc() && continues; start += rangeLength) {
      int end = (int) Math.min(start + rangeLength, segment.maxDoc());
      matches.elementsCount = 0;
      for (Disjunction.Branch branch : disjunction.branches()) {
        addBranchMatches(segment, branch, (int) start, end);
      }
      AndFilter remainder = disjunction.remainder();
      continues =
          scanner.isWithinTimeout(CANDIDATES_PER_RANGE)
              && scanner.scanArray(
                  segment, matches.buffer, 0, matches.size(), null, null, remainder, consumer);
    }
    return continues;
  }

  private void addBranchMatches(Segment segment, Disjunction.Branch branch, int start, int end) {
    DocumentSet lead = branch.lead().findSet(segment);
    if (lead == null) {
      return;
    }
    branchMatches.elementsCount = 0;
    Batch batch = new Batch(segment, scratch, scratch.acquireInts());
    batch.source = branch.lead();
    if (lead.getExactWords() == null) {
      collectFromArray(branch, lead, start, end, batch);
    } else {
      collectFromWindows(branch, start, end, batch);
    }
    scratch.release(batch.documents);
    if (!branchMatches.isEmpty()) {
      mergeBranchMatches();
    }
  }

  private void collectFromArray(
      Disjunction.Branch branch, DocumentSet lead, int start, int end, Batch batch) {
    int[] documents = lead.toArray();
    int first = SortedInts.advance(documents, lead.findStart(start), start);
    int limit = SortedInts.advance(documents, lead.findStart(end - 1), end);
    for (int offset = first; offset < limit; offset += CANDIDATES_PER_RANGE) {
      batch.fill(documents, offset, Math.min(CANDIDATES_PER_RANGE, limit - offset));
      branch.filter().retainMatches(batch);
      branchMatches.add(batch.documents, 0, batch.count);
    }
  }

  private void collectFromWindows(Disjunction.Branch branch, int start, int end, Batch batch) {
    WindowFilter filter = new WindowFilter(batch.segment, branch.filter(), List.of(branch.lead()));
    Window window = new Window(batch.segment);
    for (long windowStart = start; windowStart < end; windowStart += Window.SIZE) {
      window.reset((int) windowStart);
      branch.lead().addMatches(window);
      filter.narrow(window);
      window.moveCandidatesTo(batch);
      filter.getRemainder().retainMatches(batch);
      branchMatches.add(batch.documents, 0, batch.count);
    }
  }

  /** Replaces {@code matches} with its union with {@code branchMatches}. */
  private void mergeBranchMatches() {
    IntArrayList union = mergeBuffer;
    union.elementsCount = 0;
    union.ensureCapacity(matches.size() + branchMatches.size());
    int[] left = matches.buffer;
    int[] right = branchMatches.buffer;
    int[] output = union.buffer;
    int leftIndex = 0;
    int rightIndex = 0;
    int count = 0;
    while (leftIndex < matches.size() && rightIndex < branchMatches.size()) {
      int difference = left[leftIndex] - right[rightIndex];
      output[count++] = Math.min(left[leftIndex], right[rightIndex]);
      leftIndex += (difference - 1) >>> 31;
      rightIndex += ~difference >>> 31;
    }
    union.elementsCount = count;
    union.add(left, leftIndex, matches.size() - leftIndex);
    union.add(right, rightIndex, branchMatches.size() - rightIndex);
    mergeBuffer = matches;
    matches = union;
  }
}
