package io.cedarline.cli.load;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.carrotsearch.hppc.BitSet;
import com.carrotsearch.hppc.LongIntHashMap;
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
 * Pairs rows with documents of the same hash, one to one. The hashes are partitioned into temporary
 * files, so the heap holds the row hashes of only one partition. One thread owns it.
 */
final class HashJoin implements Closeable {
  private final List<Partition> partitions = new ArrayList<>();

  /** The file has the hash and line of each row, and then the hash and number of each document. */
  private static final class Partition {
    final FileChannel file;
    final DataOutputStream output;
    long rowHashCount;
    long documentHashCount;

    Partition(Path path) throws IOException {
      file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
      output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
    }

    /** Returns the counts by hash, and leaves {@code input} at the first document. */
    LongIntHashMap countUnpairedRows(DataInputStream input, BitSet pairedLines) throws IOException {
      LongIntHashMap rowCounts = new LongIntHashMap();
      for (long i = 0; i < rowHashCount; i++) {
        long hash = input.readLong();
        if (!pairedLines.get(input.readLong())) {
          rowCounts.addTo(hash, 1);
        }
      }
      return rowCounts;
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

  /** Must precede every {@link #addDocument}. */
  void addRow(long hash, long line) throws IOException {
    Partition partition = selectPartition(hash);
    partition.output.writeLong(hash);
    partition.output.writeLong(line);
    partition.rowHashCount++;
  }

  void addDocument(long hash, long documentNumber) throws IOException {
    Partition partition = selectPartition(hash);
    partition.output.writeLong(hash);
    partition.output.writeLong(documentNumber);
    partition.documentHashCount++;
  }

  private Partition selectPartition(long hash) {
    return partitions.get(Math.floorMod(hash, partitions.size()));
  }

  /**
   * Pairs the rows and documents that are not in the sets yet, and adds them. Of rows with one
   * hash, the first ones are paired.
   */
  void addPairs(BitSet pairedLines, BitSet pairedDocuments) throws IOException {
    for (Partition partition : partitions) {
      DataInputStream input = partition.openInput();
      LongIntHashMap rowCounts = partition.countUnpairedRows(input, pairedLines);
      LongIntHashMap pairCounts = new LongIntHashMap();
      for (long i = 0; i < partition.documentHashCount; i++) {
        long hash = input.readLong();
        long documentNumber = input.readLong();
        if (!pairedDocuments.get(documentNumber) && pairCounts.get(hash) < rowCounts.get(hash)) {
          pairCounts.addTo(hash, 1);
          pairedDocuments.set(documentNumber);
        }
      }
      input = partition.openInput();
      for (long i = 0; i < partition.rowHashCount; i++) {
        long hash = input.readLong();
        long line = input.readLong();
        if (!pairedLines.get(line) && pairCounts.get(hash) > 0) {
          pairCounts.addTo(hash, -1);
          pairedLines.set(line);
        }
      }
    }
  }

  /** Returns the lines of the rows that have the hash of any document. */
  BitSet findMatchingLines() throws IOException {
    BitSet lines = new BitSet();
    for (Partition partition : partitions) {
      DataInputStream input = partition.openInput();
      LongIntHashMap unmatchedCounts = partition.countUnpairedRows(input, lines);
      for (long i = 0; i < partition.documentHashCount; i++) {
        unmatchedCounts.remove(input.readLong());
        input.readLong();
      }
      input = partition.openInput();
      for (long i = 0; i < partition.rowHashCount; i++) {
        boolean hasMatch = !unmatchedCounts.containsKey(input.readLong());
        long line = input.readLong();
        if (hasMatch) {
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
