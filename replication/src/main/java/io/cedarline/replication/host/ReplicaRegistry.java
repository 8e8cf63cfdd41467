package io.cedarline.replication.host;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.SerialExecutor;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.replication.group.NodeContext;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.log.DiskStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What a node must remember about replicas that have no log. A vacancy counts only where no log
 * overlaps it. The control loop owns the state; each future completes once its change is durable.
 */
final class ReplicaRegistry {
  private static final int FORMAT_VERSION = 2;

  /** The content of the file: three lists, in this order. */
  private record Content(
      List<UUID> deletedIndices, List<ShardId> deletedInitialMembers, List<Vacancy> vacancies) {
    static Content read(BinaryReader input) {
      return new Content(
          input.readList(BinaryReader::readUuid),
          input.readList(ShardId::read),
          input.readList(Vacancy::read));
    }

    void write(BinaryWriter output) {
      output
          .writeList(deletedIndices, (uuid, writer) -> writer.writeUuid(uuid))
          .writeList(deletedInitialMembers, ShardId::write)
          .writeList(vacancies, Vacancy::write);
    }
  }

  private final NodeContext context;
  private final AtomicFile<Content> file;
  private final Executor writer;
  private final Set<UUID> deletedIndices = new TreeSet<>();
  private final Set<ShardId> deletedInitialMembers = new TreeSet<>();
  private final List<Vacancy> vacancies = new ArrayList<>();

  ReplicaRegistry(NodeContext context, Path path) {
    this.context = context;
    file =
        new AtomicFile<>(
            context.disk(), path, FORMAT_VERSION, new Codec<>(Content::write, Content::read));
    writer = new SerialExecutor(context.runtime().getExecutor(WorkerPool.BACKGROUND));
  }

  /** Reads the file. It blocks, and precedes every other call. */
  void load() {
    if (context.logStore().getDiskStatus() == DiskStatus.EMPTY) {
      context.disk().delete(file.path());
    }
    if (!file.exists()) {
      return;
    }
    Content content = file.read();
    deletedIndices.addAll(content.deletedIndices());
    deletedInitialMembers.addAll(content.deletedInitialMembers());
    for (Vacancy vacancy : content.vacancies()) {
      if (context.logStore().getGroups().keySet().stream().noneMatch(vacancy.shardId()::overlaps)) {
        // The restart marker covers the log only, and not for this file.
        vacancies.add(vacancy.withSuspect(true));
      }
    }
  }

  boolean isIndexDeleted(UUID indexUuid) {
    return deletedIndices.contains(indexUuid);
  }

  boolean wasInitialMemberDeleted(ShardId shardId) {
    return deletedInitialMembers.stream().anyMatch(shardId::overlaps);
  }

  List<Vacancy> getVacancies() {
    return List.copyOf(vacancies);
  }

  CompletableFuture<Void> recordIndexDeletion(UUID indexUuid) {
    deletedIndices.add(indexUuid);
    deletedInitialMembers.removeIf(shardId -> shardId.indexUuid().equals(indexUuid));
    return save();
  }

  /**
   * Later members need no record, because only the process that joined ever knew their identity.
   */
  CompletableFuture<Void> recordReplicaDeletion(ShardId shardId, ReplicaId replicaId) {
    if (replicaId.number() == ReplicaLifecycle.INITIAL_REPLICA_NUMBER
        && !isIndexDeleted(shardId.indexUuid())) {
      deletedInitialMembers.add(shardId);
    }
    return replaceVacancies(shardId, List.of());
  }

  CompletableFuture<Void> replaceVacancies(ShardId range, List<Vacancy> replacements) {
    vacancies.removeIf(vacancy -> vacancy.shardId().overlaps(range));
    vacancies.addAll(replacements);
    return save();
  }

  /** Clears the suspect flag of every vacancy, for this run of the node. */
  void trustVacancies() {
    vacancies.replaceAll(vacancy -> vacancy.withSuspect(false));
  }

  private CompletableFuture<Void> save() {
    Content content =
        new Content(
            List.copyOf(deletedIndices), List.copyOf(deletedInitialMembers), getVacancies());
    return CompletableFuture.runAsync(() -> file.write(content), writer);
  }
}
