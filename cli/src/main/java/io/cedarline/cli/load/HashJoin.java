package io.cedarline.cli.load;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.carrotsearch.hppc.BitSet;
import com.carrotsearch.hppc.LongHashSet;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.lucene.util.IOUtils;

/**
 * Finds the rows that share a hash with some document. The hashes are partitioned into temporary
 * files, so the heap holds the row hashes of one partition, and one bit for each line. One thread
 * owns it.
 */
final class HashJoin implements Closeable {
  private final List<Partition> partitions = new ArrayList<>();

  /** The file has the hash and line of each row, and then the hash of each document. */
  private static final class Partition {
    final FileChannel file;
    final DataOutputStream output;
    long rowHashCount;
    long documentHashCount;

    Partition(Path path) throws IOException {
      file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
      output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
    }

    DataInputStream openInput() throws IOException {
      output.flush();
      return new DataInputStream(
          new BufferedInputStream(Channels.newInputStream(file.position(0))));
    }
  }

  HashJoin(Path directory, int partitionCount) throws IOException {
    for (int i = 0; i < partitionCount; i++) {
      partitions.add(new Partition(directory.resolve(UUID.randomUUID() + ".hashes")));
    }
  }

  /** Must precede every {@link #addDocument}. A line may have several hashes. */
  void addRow(long hash, long line) throws IOException {
    Partition partition = selectPartition(hash);
    partition.output.writeLong(hash);
    partition.output.writeLong(line);
    partition.rowHashCount++;
  }

  void addDocument(long hash) throws IOException {
    Partition partition = selectPartition(hash);
    partition.output.writeLong(hash);
    partition.documentHashCount++;
  }

  private Partition selectPartition(long hash) {
    return partitions.get(Math.floorMod(hash, partitions.size()));
  }

  BitSet findMatchingLines() throws IOException {
    BitSet lines = new BitSet();
    LongHashSet unmatchedHashes = new LongHashSet();
    for (Partition partition : partitions) {
      unmatchedHashes.clear();
      DataInputStream input = partition.openInput();
      for (long i = 0; i < partition.rowHashCount; i++) {
        unmatchedHashes.add(input.readLong());
        input.readLong();
      }
      for (long i = 0; i < partition.documentHashCount; i++) {
        unmatchedHashes.remove(input.readLong());
      }
      input = partition.openInput();
      for (long i = 0; i < partition.rowHashCount; i++) {
        long hash = input.readLong();
        long line = input.readLong();
        if (!unmatchedHashes.contains(hash)) {
          lines.set(line);
        }
      }
    }
    return lines;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(partitions.stream().map(partition -> partition.file).toList());
  }
}
