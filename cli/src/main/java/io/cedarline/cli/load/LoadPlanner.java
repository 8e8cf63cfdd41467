package io.cedarline.cli.load;

import io.cedarline.cli.load.LoadState.Kind;
import io.cedarline.common.runtime.FeatureLevel;
import io.cedarline.metadata.state.LoadRecord;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.IORunnable;

/**
 * Finds where a command begins, and gives the index the record of its load. Of two commands that
 * begin at once, one plans again with the record of the other. One thread owns it.
 */
record LoadPlanner(
    LoadRequest request, IndexContents index, CheckpointStore store, int featureLevel) {
  /**
   * @param planner returns the start for the index's records, or throws to refuse the load
   * @param preparation runs before a new load is recorded, so that its failure leaves no record
   */
  Checkpoint findStart(
      IOFunction<IndexContents.Records, Checkpoint> planner, IORunnable preparation)
      throws IOException {
    if (featureLevel < FeatureLevel.THIRD) {
      return planner.apply(new IndexContents.Records(List.of(), List.of()));
    }
    while (true) {
      IndexContents.Records records = index.fetchRecords();
      Checkpoint start = planner.apply(records);
      UUID loadId = start.getRecord().loadId();
      if (start.state().kind() == Kind.LEGACY) {
        return start;
      }
      if (records.loads().stream().anyMatch(record -> record.loadId().equals(loadId))) {
        return start.markRecorded();
      }
      if (!start.getRecord().complete()) {
        request.file().checkUnchanged();
        preparation.run();
        if (start.endRow() == 0) {
          // A record without progress cannot be resumed without a checkpoint.
          start = start.withState(start.state().withRecord(start.getRecord(), Kind.RECORDED));
          store.writeCheckpoint(start);
        }
        if (featureLevel >= FeatureLevel.FOURTH) {
          start = start.advanceProgress();
        }
      }
      if (index.tryStoreRecord(start.getRecord(), LoadRecord.findLastId(records.loads()))) {
        return start.markRecorded();
      }
    }
  }
}
