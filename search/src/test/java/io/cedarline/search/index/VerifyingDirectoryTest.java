package io.cedarline.search.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.FlushInfo;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifyingDirectoryTest {
  private static final String FILE_NAME = "_0.nvd";

  private final Random random = new Random(1);
  private final byte[] content = new byte[8 * VerifyingInput.BLOCK_SIZE];
  @TempDir private Path path;
  @AutoClose private Directory directory;

  @BeforeEach
  void writeFile() throws IOException {
    random.nextBytes(content);
    directory = new VerifyingDirectory(FSDirectory.open(path));
    try (IndexOutput output = directory.createOutput(FILE_NAME, IOContext.DEFAULT)) {
      output.writeBytes(content, content.length);
      CodecUtil.writeFooter(output);
    }
  }

  private void damageByte(int offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.resolve(FILE_NAME).toFile(), "rw")) {
      file.seek(offset);
      file.write(~content[offset]);
    }
  }

  @Test
  void slicesAndClonesReadTheContentAcrossBlocks() throws IOException {
    ByteBuffer expected = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    try (IndexInput file = directory.openInput(FILE_NAME, IOContext.DEFAULT)) {
      for (int start = 0; start < 2 * VerifyingInput.BLOCK_SIZE; start++) {
        int length = random.nextInt(15, 2000);
        IndexInput slice = file.slice("slice", start, length);
        assertThat(slice.readByte()).isEqualTo(content[start]);
        assertThat(slice.readShort()).isEqualTo(expected.getShort(start + 1));
        assertThat(slice.readInt()).isEqualTo(expected.getInt(start + 3));
        IndexInput clone = slice.clone();
        byte[] rest = new byte[length - 7];
        clone.readBytes(rest, 0, rest.length);
        assertThat(rest).isEqualTo(Arrays.copyOfRange(content, start + 7, start + length));
        assertThatThrownBy(clone::readByte).isInstanceOf(EOFException.class);
        assertThat(slice.readLong()).isEqualTo(expected.getLong(start + 7));
        assertThat(slice.randomAccessSlice(2, 12).readLong(3))
            .isEqualTo(expected.getLong(start + 5));
      }
    }
  }

  @Test
  void everyReadOfADamagedBlockFails() throws IOException {
    try (IndexInput file = directory.openInput(FILE_NAME, IOContext.DEFAULT)) {
      damageByte(1000);
      for (int attempt = 0; attempt < 2; attempt++) {
        file.seek(0);
        assertThat(file.readByte()).isEqualTo(content[0]);
        file.seek(1000);
        assertThatThrownBy(file::readByte).isInstanceOf(CorruptIndexException.class);
      }
    }
  }

  @Test
  void flushReadsAVerifiedCopyOfTheNorms() throws IOException {
    IOContext flush = IOContext.flush(new FlushInfo(1, 1));
    try (IndexInput copy = directory.openInput(FILE_NAME, flush)) {
      damageByte(0);
      assertThat(copy.readByte()).isEqualTo(content[0]);
    }
    assertThatThrownBy(() -> directory.openInput(FILE_NAME, flush))
        .isInstanceOf(CorruptIndexException.class);
  }
}
