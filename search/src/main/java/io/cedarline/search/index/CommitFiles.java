package io.cedarline.search.index;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;

/** Operations on the files of a directory's last commit. No commit may finish during a call. */
final class CommitFiles {
  private CommitFiles() {}

  /** Lucene never rewrites a file, so the two directories can diverge safely afterwards. */
  static void link(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    try (Directory directory = FSDirectory.open(source)) {
      for (String name : list(directory)) {
        Files.createLink(target.resolve(name), source.resolve(name));
      }
    }
  }

  /** Reads every file whole. Opening and searching an index check only a few small files. */
  static void verifyChecksums(Path path) throws IOException {
    try (Directory directory = FSDirectory.open(path)) {
      for (String name : list(directory)) {
        try (IndexInput input = directory.openInput(name, IOContext.READONCE)) {
          CodecUtil.checksumEntireFile(input);
        }
      }
    }
  }

  private static Collection<String> list(Directory directory) throws IOException {
    return SegmentInfos.readLatestCommit(directory).files(true);
  }
}
