package io.cedarline.search.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.InfoStream;
import org.apache.lucene.util.Version;

/**
 * Runs a merge policy over segments that hold no data, with one flush a second and instant merges.
 * The results are in journal/edit-background.md.
 *
 * <p>Compile it against the Cedarline class path, and run it there with the arguments POLICY_CLASS
 * LISTINGS EDITS_PER_SECOND SECONDS.
 */
public final class SimulateMerges implements MergePolicy.MergeContext {
  private static final Directory DIRECTORY = new ByteBuffersDirectory();

  private static final class Segment extends SegmentCommitInfo {
    int deletedCount;
    Segment successor;

    Segment(int number, int documentCount) {
      super(
          new SegmentInfo(DIRECTORY, Version.LATEST, Version.LATEST, "_" + number, documentCount,
              false, false, Codec.getDefault(), Map.of(), new byte[16], Map.of(), null),
          0, 0, -1, -1, -1, new byte[16]);
    }

    /** Fitted to segments of the marketplace listings. */
    @Override
    public long sizeInBytes() {
      return (long) (15_000 + 132L * info.maxDoc() + 750 * Math.pow(info.maxDoc(), 0.75));
    }

    Segment findLatest() {
      return successor == null ? this : (successor = successor.findLatest());
    }
  }

  /**
   * The rejected policy. It merges the smallest segments once they hold a multiple of the documents
   * of their largest. The multiple runs from -DsmallGrowth for a flush to -DlargeGrowth for the index.
   */
  static final class GeometricPolicy extends TieredMergePolicy {
    private static final double SMALL_GROWTH = Double.parseDouble(System.getProperty("smallGrowth"));
    private static final double LARGE_GROWTH = Double.parseDouble(System.getProperty("largeGrowth"));

    private static double countLive(SegmentCommitInfo segment) {
      return segment.info.maxDoc() - ((Segment) segment).deletedCount;
    }

    @Override
    public MergeSpecification findMerges(
        MergeTrigger trigger, SegmentInfos segments, MergeContext context) {
      List<SegmentCommitInfo> sorted = new ArrayList<>(segments.asList());
      sorted.sort(Comparator.comparingDouble(GeometricPolicy::countLive));
      double liveCount = sorted.stream().mapToDouble(GeometricPolicy::countLive).sum();
      int inputCount = 0;
      double prefixCount = 0;
      for (int i = 0; i < sorted.size(); i++) {
        double count = countLive(sorted.get(i));
        prefixCount += count;
        double level = Math.clamp(Math.log(count / 400) / Math.log(liveCount / 400), 0, 1);
        double growth = SMALL_GROWTH * Math.pow(LARGE_GROWTH / SMALL_GROWTH, level);
        if (i > 0 && prefixCount >= growth * count) {
          inputCount = i + 1;
        }
      }
      int totalCount = segments.totalMaxDoc();
      if (1 - liveCount / totalCount > Math.clamp(1e5 / totalCount, 0.2, 0.5)) {
        inputCount = sorted.size();
      }
      if (inputCount == 0) {
        return null;
      }
      MergeSpecification specification = new MergeSpecification();
      specification.add(new OneMerge(sorted.subList(0, inputCount)));
      return specification;
    }
  }

  private final SegmentInfos segments = new SegmentInfos(Version.LATEST.major);
  private final MergePolicy policy;
  private int segmentNumber;
  private double smallBytes;
  private double largeBytes;
  private long mergeCount;

  private SimulateMerges(MergePolicy policy) {
    this.policy = policy;
  }

  public static void main(String[] args) throws Exception {
    var constructor = Class.forName(args[0]).getDeclaredConstructor();
    new SimulateMerges((MergePolicy) constructor.newInstance())
        .runEdits(Integer.parseInt(args[1]), Integer.parseInt(args[2]), Integer.parseInt(args[3]));
  }

  private void runEdits(int listingCount, int editRate, int seconds) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Segment[] owners = new Segment[listingCount];
    Arrays.fill(owners, addSegment(listingCount));
    double segmentSum = 0;
    double documentSum = 0;
    for (int second = 0; second < seconds; second++) {
      List<Integer> edited = new ArrayList<>();
      for (int i = 0; i < editRate; i++) {
        // Zipf with exponent 0.9. A uniform replacement stands for a new listing and a removal.
        int listing =
            random.nextInt(100) < 16
                ? random.nextInt(listingCount)
                : (int) Math.pow(1 + random.nextDouble() * (Math.pow(listingCount, 0.1) - 1), 10) - 1;
        if (owners[listing] != null) {
          owners[listing].findLatest().deletedCount++;
          owners[listing] = null;
          edited.add(listing);
        }
      }
      Segment flushed = addSegment(edited.size());
      edited.forEach(listing -> owners[listing] = flushed);
      segmentSum += segments.size();
      documentSum += segments.totalMaxDoc();
      runMerges();
    }
    double editCount = (double) editRate * seconds;
    System.out.printf(
        "segments %.1f, deleted %.1f%%, merges/s %.2f, bytes read per edit: small %.0f, large %.0f%n",
        segmentSum / seconds, 100 - 100.0 * listingCount * seconds / documentSum,
        (double) mergeCount / seconds, smallBytes / editCount, largeBytes / editCount);
  }

  private Segment addSegment(int documentCount) {
    Segment segment = new Segment(segmentNumber++, documentCount);
    segments.add(segment);
    return segment;
  }

  private void runMerges() throws IOException {
    MergePolicy.MergeSpecification specification;
    while ((specification = policy.findMerges(MergeTrigger.FULL_FLUSH, segments, this)) != null) {
      for (MergePolicy.OneMerge merge : specification.merges) {
        Segment merged =
            addSegment(
                merge.segments.stream().mapToInt(each -> each.info.maxDoc() - numDeletedDocs(each)).sum());
        long byteCount = 0;
        for (SegmentCommitInfo input : merge.segments) {
          ((Segment) input).successor = merged;
          byteCount += input.sizeInBytes();
          segments.remove(input);
        }
        mergeCount++;
        if (byteCount < 32 << 20) {
          smallBytes += byteCount;
        } else {
          largeBytes += byteCount;
        }
      }
    }
  }

  @Override
  public int numDeletesToMerge(SegmentCommitInfo segment) {
    return numDeletedDocs(segment);
  }

  @Override
  public int numDeletedDocs(SegmentCommitInfo segment) {
    return ((Segment) segment).deletedCount;
  }

  @Override
  public InfoStream getInfoStream() {
    return InfoStream.NO_OUTPUT;
  }

  @Override
  public Set<SegmentCommitInfo> getMergingSegments() {
    return Set.of();
  }
}
