package io.cedarline.search.index;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.search.suggest.document.Completion104PostingsFormat;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;

/**
 * Lucene's format of completions, which also records the size of a segment's FSTs in an attribute.
 * It keeps the name of that format, so Lucene's own class reads it.
 */
final class CompletionFormat extends Completion104PostingsFormat {
  private static final String FST_BYTES_KEY = "cedarline.completion_fst_bytes";
  private static final String FST_EXTENSION = "lkp";

  /**
   * Returns 0 if {@code segment} has no completions, or was written by release 0.4.0 or earlier.
   */
  static long getFstBytes(SegmentInfo segment) {
    return Long.parseLong(segment.getAttributes().getOrDefault(FST_BYTES_KEY, "0"));
  }

  /** Returns the size of the FSTs that {@link #getFstBytes} omits, by segment name. */
  static Map<String, Long> measureUnrecordedFsts(SegmentInfos segments) throws IOException {
    Map<String, Long> bytesBySegment = new HashMap<>();
    for (SegmentCommitInfo segment : segments) {
      if (getFstBytes(segment.info) == 0) {
        bytesBySegment.put(segment.info.name, measureFstFiles(segment.info));
      }
    }
    return bytesBySegment;
  }

  private static long measureFstFiles(SegmentInfo segment) throws IOException {
    if (!segment.getUseCompoundFile()) {
      return measureFstFiles(segment.dir, segment.files());
    }
    try (Directory compound =
        segment.getCodec().compoundFormat().getCompoundReader(segment.dir, segment)) {
      return measureFstFiles(compound, List.of(compound.listAll()));
    }
  }

  private static long measureFstFiles(Directory directory, Collection<String> fileNames)
      throws IOException {
    long byteCount = 0;
    for (String name : fileNames) {
      if (IndexFileNames.matchesExtension(name, FST_EXTENSION)) {
        byteCount += directory.fileLength(name);
      }
    }
    return byteCount;
  }

  /** Reads the files of the FSTs whole, which Lucene's {@code checkIntegrity} leaves out. */
  static void verifyFstFiles(LeafReader segment) throws IOException {
    SegmentInfo info = ((SegmentReader) FilterLeafReader.unwrap(segment)).getSegmentInfo().info;
    for (String name : info.files()) {
      if (IndexFileNames.matchesExtension(name, FST_EXTENSION)) {
        try (IndexInput input = info.dir.openInput(name, IOContext.READONCE)) {
          CodecUtil.checksumEntireFile(input);
        } catch (AlreadyClosedException | NoSuchFileException _) {
          // The reader has outlived its index, so there is nothing to rebuild.
        }
      }
    }
  }

  @Override
  public FieldsConsumer fieldsConsumer(SegmentWriteState state) throws IOException {
    FieldsConsumer consumer = super.fieldsConsumer(state);
    return new FieldsConsumer() {
      @Override
      public void write(Fields fields, NormsProducer norms) throws IOException {
        consumer.write(fields, norms);
      }

      @Override
      public void close() throws IOException {
        consumer.close();
        String fileName =
            IndexFileNames.segmentFileName(
                state.segmentInfo.name, state.segmentSuffix, FST_EXTENSION);
        state.segmentInfo.putAttribute(
            FST_BYTES_KEY, Long.toString(state.directory.fileLength(fileName)));
      }
    };
  }
}
