package io.cedarline.queue;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.file.Directories;
import io.cedarline.common.security.PrivateDirectories;
import io.cedarline.queue.log.SegmentedLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * The data directory: {@code queue.lock}, and {@code topics/NAME/} with a {@link SegmentedLog} for
 * each topic. Thread-safe.
 */
final class TopicStore implements Closeable {
  static final int MAX_TOPIC_COUNT = 256;

  private final long segmentBytes;
  private final Path topicsDirectory;
  private final Executor writers;
  private final FileChannel lockFile;
  private final Map<String, Topic> topics = new ConcurrentHashMap<>();

  /** Locks {@code dataDirectory} and recovers every topic in it. */
  TopicStore(Path dataDirectory, Executor writers, long segmentBytes) throws IOException {
    this.segmentBytes = segmentBytes;
    this.writers = writers;
    topicsDirectory = dataDirectory.toAbsolutePath().resolve("topics");
    Directories.createDirectoryDurably(topicsDirectory);
    PrivateDirectories.restrictToOwner(topicsDirectory);
    lockFile = FileChannel.open(dataDirectory.resolve("queue.lock"), CREATE, WRITE);
    try (DirectoryStream<Path> directories =
        Files.newDirectoryStream(topicsDirectory, Files::isDirectory)) {
      if (lockFile.tryLock() == null) {
        throw new IOException("another queue process uses data directory [" + dataDirectory + "]");
      }
      for (Path directory : directories) {
        // Opening would allocate, which fails on a full disk. The next append creates the topic.
        if (!SegmentedLog.isUninitialized(directory)) {
          openTopic(directory.getFileName().toString());
        }
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  Optional<Topic> findTopic(String name) {
    return Optional.ofNullable(topics.get(name));
  }

  /** Returns the topic with the validated {@code name}, creating it if needed. It may block. */
  synchronized Topic getOrCreateTopic(String name) {
    Topic existing = topics.get(name);
    if (existing != null) {
      return existing;
    }
    if (topics.size() >= MAX_TOPIC_COUNT) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "cannot create topic [%s]: the limit is %d topics".formatted(name, MAX_TOPIC_COUNT));
    }
    try {
      return openTopic(name);
    } catch (IOException e) {
      throw new CedarlineException(
          Topic.WRITE_FAILED, "cannot create topic [" + name + "]: " + e, e);
    }
  }

  private Topic openTopic(String name) throws IOException {
    Topic topic =
        new Topic(name, new SegmentedLog(topicsDirectory.resolve(name), segmentBytes), writers);
    topics.put(name, topic);
    return topic;
  }

  @Override
  public void close() throws IOException {
    try (lockFile) {
      for (Topic topic : topics.values()) {
        topic.getLog().close();
      }
    }
  }
}
