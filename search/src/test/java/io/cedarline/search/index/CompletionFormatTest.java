package io.cedarline.search.index;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.search.suggest.document.SuggestField;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Verifies a segment without a compound file, as a large merge writes it. */
class CompletionFormatTest {
  private Directory directory;
  private SearchReader reader;
  private Path fstFile;

  @BeforeEach
  void openReader(@TempDir Path path) throws IOException {
    directory = FSDirectory.open(path);
    IndexWriterConfig config =
        new IndexWriterConfig(new StandardAnalyzer())
            .setCodec(new SearchCodec())
            .setUseCompoundFile(false);
    try (IndexWriter writer = new IndexWriter(directory, config)) {
      writer.addDocument(List.of(new SuggestField("title..completion", "brass lamp", 1)));
    }
    SearchIndexId id = new SearchIndexId(new ShardId(new UUID(1, 1), HashRange.ALL), 1);
    reader = LuceneSearchReader.wrapReader(id, DirectoryReader.open(directory));
    fstFile = path.resolve("_0_Completion104_0.lkp");
  }

  @AfterEach
  void closeReader() throws IOException {
    reader.release();
    directory.close();
  }

  @Test
  void verificationFindsADamagedFst() throws IOException {
    reader.verifyChecksums();
    byte[] content = Files.readAllBytes(fstFile);
    int offset = content.length - 20;
    try (FileChannel file = FileChannel.open(fstFile, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.wrap(new byte[] {(byte) (content[offset] ^ 1)}), offset);
    }

    assertThatThrownBy(reader::verifyChecksums).isInstanceOf(DamagedIndexException.class);
  }

  @Test
  void readerThatOutlivesItsFilesIsNotDamaged() throws IOException {
    Files.delete(fstFile);
    assertThatCode(reader::verifyChecksums).doesNotThrowAnyException();

    directory.close();
    assertThatCode(reader::verifyChecksums).doesNotThrowAnyException();
  }
}
