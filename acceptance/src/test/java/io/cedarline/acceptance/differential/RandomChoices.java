package io.cedarline.acceptance.differential;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Seeded random choices for building JSON. */
final class RandomChoices {
  private final Random random;

  RandomChoices(long seed) {
    random = new Random(seed);
  }

  /** Returns a number from {@code minimum} to {@code maximum}, inclusive. */
  int nextInt(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  boolean isOneIn(int count) {
    return random.nextInt(count) == 0;
  }

  <T> T pickFrom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  Object pick(Object... values) {
    return pickFrom(List.of(values));
  }

  <T> List<T> createList(int minimumSize, int maximumSize, Supplier<T> element) {
    return IntStream.range(0, nextInt(minimumSize, maximumSize))
        .mapToObj(_ -> element.get())
        .toList();
  }

  /** Sets {@code key} to one of {@code values}, one time in three. */
  void addOption(ObjectNode object, String key, Object... values) {
    if (isOneIn(3)) {
      object.set(key, Json.MAPPER.valueToTree(pick(values)));
    }
  }

  /** Returns an object from alternating keys and values. */
  static ObjectNode createObject(Object... keysAndValues) {
    ObjectNode object = Json.MAPPER.createObjectNode();
    for (int i = 0; i < keysAndValues.length; i += 2) {
      object.set((String) keysAndValues[i], Json.MAPPER.valueToTree(keysAndValues[i + 1]));
    }
    return object;
  }
}
