package io.cedarline.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.index.IndexDefinition;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreLineageTest {
  private static final UUID ORIGINAL_UUID = new UUID(0, 1);
  private static final UUID COPY_UUID = new UUID(0, 2);

  private static IndexMetadata restoreIndex(
      UUID sourceUuid, int supersededCount, long creationMillis) {
    UUID uuid = new UUID(1, sourceUuid.getLeastSignificantBits());
    return IndexMetadata.create(
            new IndexDefinition("items", uuid, 1, 1, "{}", "{}"), creationMillis)
        .withRestore(
            false,
            new IndexMetadata.RestoreSource(
                sourceUuid, ORIGINAL_UUID, 5, false, null, supersededCount));
  }

  @ParameterizedTest
  @ValueSource(longs = {9, 11})
  void copySupersedesItsOriginalAfterOneRestoreOfBothInAnyOrder(long copyCreationMillis) {
    IndexMetadata original = restoreIndex(ORIGINAL_UUID, 0, 10);
    IndexMetadata copy = restoreIndex(COPY_UUID, 0, copyCreationMillis);

    assertThat(copy.supersedes(original)).isTrue();
    assertThat(original.supersedes(copy)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {9, 11})
  void twoRestoresKeepTheirOrderAfterOneRestoreOfBoth(long laterCreationMillis) {
    IndexMetadata earlier = restoreIndex(COPY_UUID, 0, 10);
    IndexMetadata later = restoreIndex(new UUID(0, 3), 1, laterCreationMillis);

    assertThat(later.supersedes(earlier)).isTrue();
    assertThat(earlier.supersedes(later)).isFalse();
  }
}
