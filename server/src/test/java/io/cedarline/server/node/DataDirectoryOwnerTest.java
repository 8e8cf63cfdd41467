package io.cedarline.server.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.id.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryOwnerTest {
  @Test
  void admitsOnlyTheFirstName(@TempDir Path parent) throws IOException {
    Path directory = parent.resolve("data");
    DataDirectoryOwner.claimDirectory(directory, new NodeId("a"));
    assertThatThrownBy(() -> DataDirectoryOwner.claimDirectory(directory, new NodeId("b")))
        .hasMessageContaining("a.owner");
    DataDirectoryOwner.claimDirectory(directory, new NodeId("a"));
  }
}
