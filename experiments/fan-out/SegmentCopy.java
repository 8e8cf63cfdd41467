import io.cedarline.search.index.SearchCodec;
import java.io.*;
import java.lang.reflect.Constructor;
import java.net.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.*;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.*;
import org.apache.lucene.util.*;

/**
 * Copies an index over TCP, for {@link ReplicaFeeding}. Each flushed or merged segment is sent and
 * warmed before the source publishes it. A view then lists its segments and their new deletions.
 * The receiver has no commits, and deletes no files.
 */
final class SegmentCopy {
  private static final int MAX_HEAP_SEGMENT_BYTES = 4 << 20;

  static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
  }

  /** Waits until the other process listens. */
  static Socket connect(int port) throws IOException {
    while (true) {
      try {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        return socket;
      } catch (ConnectException _) {
        LockSupport.parkNanos(100_000_000);
      }
    }
  }

  static DataInputStream openInput(Socket socket) throws IOException {
    return new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
  }

  static DataOutputStream openOutput(Socket socket) throws IOException {
    return new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
  }

  private static FixedBitSet copyLiveDocuments(Bits liveDocuments, int documentCount) {
    if (liveDocuments != null) {
      return FixedBitSet.copyOf(liveDocuments);
    }
    FixedBitSet all = new FixedBitSet(documentCount);
    all.set(0, documentCount);
    return all;
  }

  /** Any thread sends segments; one sends views. */
  static final class Sender {
    final LongAdder byteCount = new LongAdder();
    private final int port;
    private final Set<String> sentNames = ConcurrentHashMap.newKeySet();
    private final Map<String, Bits> sentLiveDocuments = new HashMap<>();

    Sender(int port) {
      this.port = port;
    }

    void sendSegment(LeafReader segment) throws IOException {
      SegmentInfo info = ((SegmentReader) segment).getSegmentInfo().info;
      if (!sentNames.add(info.name)) {
        return;
      }
      try (Socket socket = connect(port)) {
        DataOutputStream output = openOutput(socket);
        output.writeUTF(info.name);
        output.write(info.getId());
        output.writeLong(((SegmentReader) segment).getSegmentInfo().sizeInBytes());
        output.writeInt(info.files().size());
        for (String name : info.files()) {
          try (IndexInput file = info.dir.openInput(name, IOContext.READONCE)) {
            output.writeUTF(name);
            output.writeLong(file.length());
            new OutputStreamDataOutput(output).copyBytes(file, file.length());
            byteCount.add(file.length());
          }
        }
        output.flush();
        openInput(socket).readByte();
      }
    }

    void sendView(IndexReader view, DataOutputStream output) throws IOException {
      output.writeInt(view.leaves().size());
      for (LeafReaderContext leaf : view.leaves()) {
        SegmentReader segment = (SegmentReader) leaf.reader();
        output.writeUTF(segment.getSegmentName());
        Bits sent = sentLiveDocuments.put(segment.getSegmentName(), segment.getLiveDocs());
        FixedBitSet deleted = copyLiveDocuments(sent, segment.maxDoc());
        deleted.andNot(copyLiveDocuments(segment.getLiveDocs(), segment.maxDoc()));
        output.writeInt(deleted.cardinality());
        DocIdSetIterator documents = new BitSetIterator(deleted, 0);
        while (documents.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
          output.writeInt(documents.docID());
        }
      }
      output.flush();
    }
  }

  /** Each segment arrives on its own thread; one thread receives views. */
  static final class Receiver {
    private final Directory diskDirectory;
    private final IOConsumer<LeafReader> warmer;
    private final Map<String, SegmentReader> segments = new ConcurrentHashMap<>();
    private Set<String> publishedNames = new HashSet<>();

    Receiver(Path path, int port, IOConsumer<LeafReader> warmer) throws IOException {
      IOUtils.rm(path);
      diskDirectory = FSDirectory.open(path);
      this.warmer = warmer;
      ServerSocket server = listen(port);
      Thread.ofPlatform().start(() -> acceptSegment(server));
    }

    private void acceptSegment(ServerSocket server) {
      try (Socket socket = server.accept()) {
        Thread.ofPlatform().start(() -> acceptSegment(server));
        SegmentReader segment = readSegment(openInput(socket));
        warmer.accept(segment);
        segments.put(segment.getSegmentName(), segment);
        socket.getOutputStream().write(0);
      } catch (IOException | ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }

    private SegmentReader readSegment(DataInputStream input)
        throws IOException, ReflectiveOperationException {
      String segmentName = input.readUTF();
      byte[] id = input.readNBytes(StringHelper.ID_LENGTH);
      Directory directory =
          input.readLong() <= MAX_HEAP_SEGMENT_BYTES ? new ByteBuffersDirectory() : diskDirectory;
      for (int count = input.readInt(); count > 0; count--) {
        String name = input.readUTF();
        try (IndexOutput file = directory.createOutput(name, IOContext.DEFAULT)) {
          file.copyBytes(new InputStreamDataInput(input), input.readLong());
        }
        try (IndexInput file = directory.openInput(name, IOContext.DEFAULT)) {
          CodecUtil.checksumEntireFile(file);
        }
      }
      SearchCodec codec = new SearchCodec();
      SegmentInfo info = codec.segmentInfoFormat().read(directory, segmentName, id, IOContext.DEFAULT);
      info.setCodec(codec);
      return createReader(
          new SegmentCommitInfo(info, 0, 0, -1, -1, -1, id), Version.LATEST.major, IOContext.DEFAULT);
    }

    IndexReader receiveView(DataInputStream input) throws IOException, ReflectiveOperationException {
      SegmentReader[] leaves = new SegmentReader[input.readInt()];
      Set<String> names = new HashSet<>();
      for (int i = 0; i < leaves.length; i++) {
        String name = input.readUTF();
        names.add(name);
        leaves[i] = applyDeletions(segments.get(name), input);
        segments.put(name, leaves[i]);
      }
      publishedNames.removeAll(names);
      for (String name : publishedNames) {
        segments.remove(name).decRef();
      }
      publishedNames = names;
      // The resident cache needs a key and close listeners, which a MultiReader lacks.
      IndexReader lifetime =
          StandardDirectoryReader.open(diskDirectory, new SegmentInfos(Version.LATEST.major), null, null, null);
      return new MultiReader(leaves, false) {
        @Override
        public CacheHelper getReaderCacheHelper() {
          return lifetime.getReaderCacheHelper();
        }

        @Override
        protected void doClose() throws IOException {
          lifetime.close();
          super.doClose();
        }
      };
    }

    private static SegmentReader applyDeletions(SegmentReader segment, DataInputStream input)
        throws IOException, ReflectiveOperationException {
      int count = input.readInt();
      if (count == 0) {
        return segment;
      }
      FixedBitSet live = copyLiveDocuments(segment.getLiveDocs(), segment.maxDoc());
      for (int i = 0; i < count; i++) {
        live.clear(input.readInt());
      }
      Bits bits = live.asReadOnlyBits();
      SegmentReader next =
          createReader(segment.getSegmentInfo(), segment, bits, bits, segment.numDocs() - count, true);
      segment.decRef();
      return next;
    }

    /** Lucene's public API takes deletions only from files, which hold a bit for each document. */
    private static SegmentReader createReader(Object... arguments) throws ReflectiveOperationException {
      Constructor<?> constructor =
          Arrays.stream(SegmentReader.class.getDeclaredConstructors())
              .filter(candidate -> candidate.getParameterCount() == arguments.length)
              .findFirst()
              .orElseThrow();
      constructor.setAccessible(true);
      return (SegmentReader) constructor.newInstance(arguments);
    }
  }
}
