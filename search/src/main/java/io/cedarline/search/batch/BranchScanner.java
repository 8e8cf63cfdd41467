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

  /** Later ranges of a segment are longer, up to this multiple of the first. */
  private static final int MAX_RANGE_GROWTH = 4;

  /** From one candidate in this many documents, several leads are united in windows. */
  private static final int MIN_UNION_WINDOW_DENSITY = 512;

  /** Probing a set for sparser candidates reads less memory than intersecting it with windows. */
  private static final double MIN_INTERSECTED_DENSITY = 1.0 / 1024;

  private final Scanner scanner;
  private final Scratch scratch = Scratch.getForCurrentThread();
  private final IntArrayList windowMatches = new IntArrayList();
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
    int end = 0;
    for (int rangeCount = 1; end < segment.maxDoc() && continues; rangeCount++) {
      int start = end;
      int growth = Math.min(Math.ceilDiv(rangeCount, 2 * MAX_RANGE_GROWTH), MAX_RANGE_GROWTH);
      end = (int) Math.min(start + growth * rangeLength, segment.maxDoc());
      matches.elementsCount = 0;
      for (Disjunction.Branch branch : disjunction.branches()) {
        addBranchMatches(segment, branch, start, end);
      }
      AndFilter remainder = disjunction.remainder();
      continues =
          scanner.isWithinTimeout(growth * CANDIDATES_PER_RANGE)
              && scanner.scanArray(
                  segment, matches.buffer, 0, matches.size(), null, null, remainder, consumer);
    }
    return continues;
  }

  private void addBranchMatches(Segment segment, Disjunction.Branch branch, int start, int end) {
    Batch batch = new Batch(segment, scratch, scratch.acquireInts());
    int minDensity =
        branch.leads().size() == 1 || branch.filter().isEmpty()
            ? Scanner.MIN_WINDOW_DENSITY
            : MIN_UNION_WINDOW_DENSITY;
    if (SetFilter.countAll(branch.leads(), segment) * minDensity >= segment.maxDoc()) {
      collectFromWindows(branch, start, end, batch);
    } else {
      for (SetFilter lead : branch.leads()) {
        collectFromArray(lead, branch.filter(), start, end, batch);
      }
    }
    scratch.release(batch.documents);
  }

  private void collectFromArray(SetFilter lead, AndFilter filter, int start, int end, Batch batch) {
    DocumentSet set = lead.findSet(batch.segment);
    if (set == null) {
      return;
    }
    batch.source = lead;
    int[] documents = set.toArray();
    int first = SortedInts.advance(documents, set.findStart(start), start);
    int limit = SortedInts.advance(documents, set.findStart(end - 1), end);
    collectMatches(documents, first, limit, filter, batch);
  }

  /** Adds the matches among {@code documents} from index {@code first} to {@code limit}. */
  private void collectMatches(
      int[] documents, int first, int limit, AndFilter filter, Batch batch) {
    branchMatches.elementsCount = 0;
    for (int offset = first; offset < limit; offset += CANDIDATES_PER_RANGE) {
      batch.fill(documents, offset, Math.min(CANDIDATES_PER_RANGE, limit - offset));
      filter.retainMatches(batch);
      branchMatches.add(batch.documents, 0, batch.count);
    }
    mergeBranchMatches();
  }

  private void collectFromWindows(Disjunction.Branch branch, int start, int end, Batch batch) {
    WindowFilter filter =
        new WindowFilter(batch.segment, branch.filter(), branch.leads(), MIN_INTERSECTED_DENSITY);
    Window window = new Window(batch.segment);
    windowMatches.elementsCount = 0;
    for (long windowStart = start; windowStart < end; windowStart += Window.SIZE) {
      window.reset((int) windowStart);
      for (SetFilter lead : branch.leads()) {
        lead.addMatches(window);
      }
      filter.narrow(window);
      window.moveCandidatesTo(batch);
      windowMatches.add(batch.documents, 0, batch.count);
    }
    collectMatches(windowMatches.buffer, 0, windowMatches.size(), filter.getRemainder(), batch);
  }

  /** Adds the documents of {@code branchMatches} to {@code matches}. */
  private void mergeBranchMatches() {
    if (branchMatches.isEmpty()) {
      return;
    }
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
