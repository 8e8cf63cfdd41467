package io.cedarline.search.index;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

class InMemorySearchIndexStoreTest extends SearchIndexStoreContract {
  @Override
  SearchIndexStore createStore() {
    Map<Path, byte[]> files = new HashMap<>();
    return new InMemorySearchIndexStore(
        new InMemorySearchIndexStore.ExportFiles() {
          @Override
          public void write(Path file, byte[] contents) {
            files.put(file, contents);
          }

          @Override
          public byte[] read(Path file) {
            return files.get(file);
          }
        });
  }
}
