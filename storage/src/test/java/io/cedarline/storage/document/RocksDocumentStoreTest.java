package io.cedarline.storage.document;

import java.nio.file.Path;

final class RocksDocumentStoreTest extends DocumentStoreContract {
  @Override
  DocumentStore openStore(Path storeDirectory) {
    return RocksDocumentStore.open(storeDirectory, 32 << 20, 2);
  }
}
