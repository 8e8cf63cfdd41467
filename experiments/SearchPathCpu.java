import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cli.Main;
import io.cedarline.common.json.Json;
import io.cedarline.tools.workload.Listing;
import io.cedarline.tools.workload.Workload;

/*
 * Measures the CPU time of a search outside its query phases, on Linux. Sixteen nodes run in this
 * process and talk through real sockets, so they share one JIT compiler and are warm in a minute.
 * They also share its code and heap, so separate machines cost more. The results are in
 * journal/search-coordination-cost.md.
 *
 * Usage: java SERVER_OPTIONS -cp CEDARLINE_CLASSPATH SearchPathCpu.java DIRECTORY BASE_PORT COPIES
 *
 * The nodes reserve 19 GB in DIRECTORY.
 * Each line of the standard input starts an open-loop phase: SECONDS RATE COORDINATOR_COUNT. The
 * searches are those of `marketplace` that fill a page. Result caches are off, and all hits must
 * equal those from before the phase; those of the first phase differ if the index gets its first
 * epoch of statistics meanwhile. Nearly all sources come from the fetch cache.
 */

static final int NODE_COUNT = 16;
static final int LISTING_COUNT = 200_000;
static final int BULK_SIZE = 2000;

record Search(byte[] body, String expectedHits) {}

record Connection(Socket socket, InputStream input) {}

final Workload workload = new Workload(Workload.createSeed(), LISTING_COUNT);
final Map<Integer, Deque<Connection>> idleConnections = new ConcurrentHashMap<>();
int basePort;

void main(String[] arguments) throws Exception {
  basePort = Integer.parseInt(arguments[1]);
  startNodes(Path.of(arguments[0]));
  loadListings(Integer.parseInt(arguments[2]));
  List<byte[]> bodies = selectBodies();
  IO.println("ready with " + bodies.size() + " searches");
  for (String line = IO.readln(); line != null; line = IO.readln()) {
    int[] phase = Stream.of(line.split(" ")).mapToInt(Integer::parseInt).toArray();
    List<Search> searches =
        bodies.parallelStream().map(body -> new Search(body, findHits(body))).toList();
    runPhase(searches, phase[0], phase[1], phase[2]);
  }
  Runtime.getRuntime().halt(0);
}

void startNodes(Path directory) {
  String seeds =
      IntStream.range(0, NODE_COUNT)
          .mapToObj(node -> "n" + node + "=127.0.0.1:" + (basePort + NODE_COUNT + node))
          .collect(Collectors.joining(","));
  for (int node = 0; node < NODE_COUNT; node++) {
    String[] command = {
      "node", "start", "--name=n" + node, "--seeds=" + seeds, "--native-memory=64mb",
      "--port=" + (basePort + node), "--transport-port=" + (basePort + NODE_COUNT + node),
      "--data=" + directory.resolve("n" + node), "--heartbeat-interval=500ms"
    };
    Thread.ofPlatform().daemon().start(() -> Main.createCommandLine().execute(command));
  }
  IntStream.range(0, NODE_COUNT).forEach(node -> sendUntilSuccess(node, "GET /", new byte[0]));
  sendUntilSuccess(0, "POST /_cluster/bootstrap", new byte[0]);
  sendUntilSuccess(0, "GET /_cluster/health?wait_for_nodes=" + NODE_COUNT, new byte[0]);
}

void loadListings(int copyCount) {
  ObjectNode index = Json.MAPPER.createObjectNode().set("mappings", workload.createMappings());
  index
      .putObject("settings")
      .put("number_of_shards", 4 * NODE_COUNT)
      .put("number_of_replicas", copyCount - 1)
      .put("index.requests.cache.enable", false);
  sendUntilSuccess(0, "PUT /listings", Json.toBytes(index));
  sendUntilSuccess(0, "GET /_cluster/health?wait_for_no_initializing_shards", new byte[0]);
  IntStream.range(0, LISTING_COUNT / BULK_SIZE).parallel().forEach(this::loadBulk);
  sendUntilSuccess(0, "POST /listings/_refresh", new byte[0]);
}

void loadBulk(int bulkNumber) {
  ByteArrayOutputStream body = new ByteArrayOutputStream();
  for (int number = bulkNumber * BULK_SIZE; number < (bulkNumber + 1) * BULK_SIZE; number++) {
    body.writeBytes(Json.toBytes(Map.of("index", Map.of("_id", Listing.formatId(number)))));
    body.write('\n');
    body.writeBytes(Json.toBytes(workload.createListing(number)));
    body.write('\n');
  }
  while (sendUntilSuccess(0, "POST /listings/_bulk", body.toByteArray()).contains("\"errors\":true")) {
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
  }
}

List<byte[]> selectBodies() {
  return IntStream.range(0, 3000)
      .parallel()
      .mapToObj(sequence -> Json.toBytes(workload.createSearch(sequence).toJson()))
      .filter(body -> findHits(body).split("\"_id\"").length > 24)
      .toList();
}

String findHits(byte[] body) {
  return extractHits(sendUntilSuccess(0, "POST /listings/_search", body));
}

/** Omits the aggregations, whose approximate counts depend on the replicas. */
String extractHits(String response) {
  int end = response.indexOf("\"aggregations\"");
  return response.substring(response.indexOf("\"hits\""), end < 0 ? response.length() : end);
}

void runPhase(List<Search> searches, int seconds, int rate, int coordinatorCount) throws Exception {
  long[] latencies = new long[seconds * rate];
  LongAdder failedCount = new LongAdder();
  AtomicLong differentCount = new AtomicLong();
  Semaphore permits = new Semaphore(256);
  Random random = new Random();
  Map<String, Double> before = readCounters();
  long startNanos = System.nanoTime();
  long nextNanos = startNanos;
  int count = 0;
  for (; count < latencies.length && System.nanoTime() - startNanos < seconds * 1e9; count++) {
    long dueNanos = nextNanos += (long) (random.nextExponential() * 1e9 / rate);
    LockSupport.parkNanos(dueNanos - System.nanoTime());
    permits.acquire();
    int index = count;
    Search search = searches.get(random.nextInt(searches.size()));
    int node = random.nextInt(coordinatorCount);
    Thread.startVirtualThread(
        () -> {
          try {
            String response = sendRequest(node, "POST /listings/_search", search.body);
            if (!extractHits(response).equals(search.expectedHits) && differentCount.getAndIncrement() == 0) {
              System.err.println("expected " + search.expectedHits + "\nbut got " + response);
            }
          } catch (IOException _) {
            failedCount.increment();
          }
          latencies[index] = System.nanoTime() - dueNanos;
          permits.release();
        });
  }
  permits.acquire(256);
  Arrays.sort(latencies, 0, count);
  System.out.printf(
      "rate=%d coordinators=%d failed=%s different=%s p50=%.1f p99=%.1f per search:",
      count / seconds, coordinatorCount, failedCount, differentCount,
      latencies[count / 2] / 1e6, latencies[count * 99 / 100] / 1e6);
  for (Map.Entry<String, Double> counter : readCounters().entrySet()) {
    double value = (counter.getValue() - before.getOrDefault(counter.getKey(), 0.0)) / count;
    System.out.printf(value < 10 ? " %s=%.2f" : " %s=%.0f", counter.getKey(), value);
  }
  IO.println();
}

/** Times are in microseconds. "outside" is that of the four thread groups, less "query". */
Map<String, Double> readCounters() throws IOException {
  Map<String, Double> counters = new TreeMap<>();
  for (File thread : new File("/proc/self/task").listFiles()) {
    try {
      String name = Files.readString(thread.toPath().resolve("comm")).replaceAll("[-#\\d\\s]+$", "");
      String[] fields = Files.readString(thread.toPath().resolve("schedstat")).strip().split(" ");
      double micros = Double.parseDouble(fields[0]) / 1000;
      if (List.of("SEARCH", "search", "transport", "http").contains(name)) {
        counters.merge(name, micros, Double::sum);
        counters.merge("outside", micros, Double::sum);
        counters.merge("switches", Double.parseDouble(fields[2]), Double::sum);
      } else if (name.matches("C[12] .*|G[C1] .*")) {
        counters.merge(name.startsWith("C") ? "compiler" : "collector", micros, Double::sum);
      }
    } catch (IOException _) {
      // The thread has exited.
    }
  }
  Pattern metric =
      Pattern.compile("(?m)^cedarline_search_(query_cpu_seconds|queries|fetches)_total\\S* (\\S+)");
  for (int node = 0; node < NODE_COUNT; node++) {
    metric
        .matcher(sendUntilSuccess(node, "GET /_metrics", new byte[0]))
        .results()
        .forEach(match -> counters.merge(match.group(1), Double.valueOf(match.group(2)), Double::sum));
  }
  counters.put("query", 1e6 * counters.remove("query_cpu_seconds"));
  counters.merge("outside", -counters.get("query"), Double::sum);
  return counters;
}

String sendUntilSuccess(int node, String requestLine, byte[] body) {
  for (int attempt = 1; ; attempt++) {
    try {
      return sendRequest(node, requestLine, body);
    } catch (IOException e) {
      if (attempt == 300) {
        throw new UncheckedIOException(e);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
    }
  }
}

String sendRequest(int node, String requestLine, byte[] body) throws IOException {
  Deque<Connection> idle = idleConnections.computeIfAbsent(node, _ -> new ConcurrentLinkedDeque<>());
  Connection connection = idle.pollFirst();
  if (connection == null) {
    Socket socket = new Socket("127.0.0.1", basePort + node);
    connection = new Connection(socket, new BufferedInputStream(socket.getInputStream()));
  }
  ByteArrayOutputStream request = new ByteArrayOutputStream();
  request.writeBytes(
      (requestLine + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
              + "Content-Length: " + body.length + "\r\n\r\n").getBytes());
  request.writeBytes(body);
  request.writeTo(connection.socket.getOutputStream());
  String status = readLine(connection.input);
  int length = 0;
  for (String line = status; !line.isEmpty(); line = readLine(connection.input)) {
    if (line.regionMatches(true, 0, "content-length:", 0, 15)) {
      length = Integer.parseInt(line.substring(15).strip());
    }
  }
  String response = new String(connection.input.readNBytes(length), StandardCharsets.ISO_8859_1);
  idle.addFirst(connection);
  if (!status.startsWith("HTTP/1.1 2")) {
    throw new IOException(requestLine + " returned " + status + ": " + response);
  }
  return response;
}

String readLine(InputStream input) throws IOException {
  StringBuilder line = new StringBuilder();
  for (int character = input.read(); character != '\n'; character = input.read()) {
    if (character < 0) {
      throw new EOFException("the node closed the connection");
    }
    line.append((char) character);
  }
  return line.toString().strip();
}
