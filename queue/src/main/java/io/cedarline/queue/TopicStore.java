package io.cedarline.queue;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.queue.log.ChannelFile;
import io.cedarline.queue.log.DataFile;
import io.cedarline.queue.log.TopicLog;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * The data directory: {@code queue.lock}, and {@code topics/NAME/} with {@code events.log} and
 * {@code events.index} for each topic. Thread-safe.
 */
final class TopicStore implements Closeable {
  static final int MAX_TOPIC_COUNT = 256;

  /** Bounds how much of a topic a restart scans. */
  private static final long CHECKPOINT_INTERVAL_BYTES = 32 << 20;

  private final Path topicsDirectory;
  private final Executor writers;
  private final FileChannel lockFile;
  private final Map<String, Topic> topics = new ConcurrentHashMap<>();

  /** Locks {@code dataDirectory} and recovers every topic in it. */
  TopicStore(Path dataDirectory, Executor writers) throws IOException {
    this.writers = writers;
    topicsDirectory = dataDirectory.toAbsolutePath().resolve("topics");
    createDirectoryDurably(topicsDirectory);
    lockFile = FileChannel.open(dataDirectory.resolve("queue.lock"), CREATE, WRITE);
    try (DirectoryStream<Path> directories =
        Files.newDirectoryStream(topicsDirectory, Files::isDirectory)) {
      if (lockFile.tryLock() == null) {
        throw new IOException("another queue process uses data directory [" + dataDirectory + "]");
      }
      for (Path directory : directories) {
        openTopic(directory.getFileName().toString());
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
      throw new UncheckedIOException("cannot create topic [" + name + "]", e);
    }
  }

  private Topic openTopic(String name) throws IOException {
    Path directory = topicsDirectory.resolve(name);
    createDirectoryDurably(directory);
    DataFile log = new ChannelFile(directory.resolve("events.log"));
    DataFile index = null;
    try {
      index = new ChannelFile(directory.resolve("events.index"));
      syncDirectory(directory);
      Topic topic = new Topic(name, new TopicLog(log, index, CHECKPOINT_INTERVAL_BYTES), writers);
      topics.put(name, topic);
      return topic;
    } catch (IOException | RuntimeException e) {
      log.close();
      if (index != null) {
        index.close();
      }
      throw e;
    }
  }

  /**
   * Syncs the parent even if the directory exists, because a killed process may have created it.
   */
  private static void createDirectoryDurably(Path directory) throws IOException {
    Path parent = Objects.requireNonNull(directory.getParent());
    if (!Files.isDirectory(parent)) {
      createDirectoryDurably(parent);
    }
    Files.createDirectories(directory);
    syncDirectory(parent);
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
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
