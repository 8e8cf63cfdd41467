package io.cedarline.search.index;

import io.cedarline.search.mapping.IndexSchema;
import io.cedarline.search.mapping.MetadataFields;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.Lock;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.ReaderManager;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IOUtils;

/** A {@link SearchIndex} on disk. The calling thread owns it; merges run on Lucene's threads. */
final class LuceneSearchIndex implements SearchIndex {
  private final SearchIndexId id;
  private final Path path;
  private final Lock commitLock;
  private final IndexWriter writer;
  private final ReaderManager readers;
  private CommitData lastCommit;

  private LuceneSearchIndex(
      SearchIndexId id, Path path, Lock commitLock, IndexWriter writer, CommitData lastCommit)
      throws IOException {
    this.id = id;
    this.path = path;
    this.commitLock = commitLock;
    this.writer = writer;
    this.lastCommit = lastCommit;
    readers = new ReaderManager(writer);
  }

  /** {@code commitLock} is held while a commit deletes the files of the one before. */
  static LuceneSearchIndex open(
      SearchIndexId id,
      Path path,
      LuceneOptions options,
      MergeLimiter mergeLimiter,
      Lock commitLock)
      throws IOException {
    Directory directory = mergeLimiter.throttle(FSDirectory.open(path));
    IndexWriter writer = null;
    try {
      CommitData lastCommit =
          DirectoryReader.indexExists(directory)
              ? CommitData.parse(SegmentInfos.readLatestCommit(directory).getUserData())
              : CommitData.NONE;
      writer = new IndexWriter(directory, createConfig(options, mergeLimiter));
      return new LuceneSearchIndex(id, path, commitLock, writer, lastCommit);
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(writer, directory);
      throw e;
    }
  }

  private static IndexWriterConfig createConfig(LuceneOptions options, MergeLimiter mergeLimiter) {
    IndexWriterConfig config = new IndexWriterConfig();
    config.setParentField(MetadataFields.BLOCK_END);
    config.setRAMBufferSizeMB(options.ramBufferMegabytes());
    config.setMergeScheduler(mergeLimiter.createScheduler());
    config.setMergePolicy(new TieredMergePolicy().setForceMergeDeletesPctAllowed(0));
    // A refresh runs on a shared pool, so it must not wait for merges.
    config.setMaxFullFlushMergeWaitMillis(0);
    // A commit is valid only with its log index.
    config.setCommitOnClose(false);
    return config;
  }

  @Override
  public void upsert(
      IndexSchema schema,
      String documentId,
      long routingHash,
      long seqNo,
      long version,
      byte[] source) {
    IndexedDocument document =
        new IndexedDocument(
            documentId, routingHash, seqNo, version, IndexedDocument.computeChecksum(source));
    LuceneCalls.run(
        id,
        () ->
            writer.updateDocuments(
                LuceneDocuments.createIdTerm(documentId),
                LuceneDocuments.create(schema, document, source)));
  }

  @Override
  public void delete(String documentId) {
    LuceneCalls.run(id, () -> writer.deleteDocuments(LuceneDocuments.createIdTerm(documentId)));
  }

  @Override
  public SearchReader refresh() {
    return LuceneCalls.call(
        id,
        () -> {
          readers.maybeRefreshBlocking();
          return new LuceneSearchReader(id, readers.acquire());
        });
  }

  @Override
  public void commit(long logIndex, byte[] userData) {
    CommitData commit = new CommitData(logIndex, userData.clone());
    LuceneCalls.run(
        id,
        () -> {
          writer.setLiveCommitData(commit.toMap().entrySet());
          writer.prepareCommit();
          commitLock.lock();
          try {
            writer.commit();
          } finally {
            commitLock.unlock();
          }
        });
    lastCommit = commit;
  }

  @Override
  public long getCommittedLogIndex() {
    return lastCommit.logIndex();
  }

  @Override
  public byte[] getCommittedUserData() {
    return lastCommit.userData().clone();
  }

  @Override
  public void exportCommit(Path directory) {
    LuceneCalls.run(id, () -> CommitFiles.link(path, directory));
  }

  @Override
  public void dropDeletedDocuments() {
    LuceneCalls.run(id, () -> writer.forceMergeDeletes(false));
  }

  @Override
  public void close() {
    LuceneCalls.run(id, () -> IOUtils.close(readers, writer, writer.getDirectory()));
  }
}
