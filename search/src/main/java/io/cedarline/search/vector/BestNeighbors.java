package io.cedarline.search.vector;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.hnsw.NeighborQueue;

/** A bounded set of the highest scores. One thread owns an instance. */
final class BestNeighbors {
  private final int capacity;
  private final NeighborQueue queue;
  private float minScore = Float.NEGATIVE_INFINITY;

  BestNeighbors(int capacity) {
    this.capacity = capacity;
    queue = new NeighborQueue(capacity, false);
  }

  /** Returns the score that a new neighbor must exceed. */
  float getMinScore() {
    return minScore;
  }

  int getCount() {
    return queue.size();
  }

  void addNeighbor(int id, float score) {
    queue.insertWithOverflow(id, score);
    if (queue.size() == capacity) {
      minScore = queue.topScore();
    }
  }

  /**
   * Empties the set, and returns the ids of up to {@code count} best neighbors in ascending order.
   */
  int[] drainBest(int count) {
    while (queue.size() > count) {
      queue.pop();
    }
    int[] ids = queue.nodes();
    Arrays.sort(ids);
    queue.clear();
    minScore = Float.NEGATIVE_INFINITY;
    return ids;
  }

  /** Empties the set, and returns one neighbor for each score that several have. */
  IntArrayList drainTies() {
    IntArrayList ids = new IntArrayList();
    while (queue.size() > 0) {
      float score = queue.topScore();
      int id = queue.pop();
      int remainingCount = queue.size();
      while (queue.size() > 0 && Float.compare(queue.topScore(), score) == 0) {
        queue.pop();
      }
      if (queue.size() < remainingCount) {
        ids.add(id);
      }
    }
    minScore = Float.NEGATIVE_INFINITY;
    return ids;
  }
}
