package io.cedarline.acceptance.client;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.common.protocol.ApiKeys;

/** Forwards connections to one broker, and lets a test intercept requests. Thread-safe. */
final class KafkaProxy implements Closeable {
  /** Returns the request to forward. An exception drops it, and closes its connection. */
  interface Interceptor {
    byte[] interceptRequest(byte[] request) throws Exception;
  }

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<ApiKeys, Interceptor> interceptors = new ConcurrentHashMap<>();
  private final ServerSocket listener;
  private final int brokerPort;

  KafkaProxy(int port, int brokerPort) throws IOException {
    this.brokerPort = brokerPort;
    listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
    threads.submit(this::acceptConnections);
  }

  void setInterceptor(ApiKeys api, Interceptor interceptor) {
    interceptors.put(api, interceptor);
  }

  void removeInterceptors() {
    interceptors.clear();
  }

  /** Sends {@code request} on a new connection, and waits for the response. */
  void sendRequest(byte[] request) throws IOException {
    try (Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
      writeFrame(broker, request);
      new DataInputStream(broker.getInputStream()).readInt();
    }
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      threads.submit(() -> forwardRequests(client));
    }
  }

  private Void forwardRequests(Socket client) throws Exception {
    try (client;
        Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
      client.setTcpNoDelay(true);
      broker.setTcpNoDelay(true);
      threads.submit(
          () -> {
            try (client) {
              return broker.getInputStream().transferTo(client.getOutputStream());
            }
          });
      DataInputStream input = new DataInputStream(client.getInputStream());
      while (true) {
        byte[] request = new byte[input.readInt()];
        input.readFully(request);
        ApiKeys api = ApiKeys.forId(ByteBuffer.wrap(request).getShort());
        writeFrame(broker, interceptors.getOrDefault(api, same -> same).interceptRequest(request));
      }
    }
  }

  private static void writeFrame(Socket socket, byte[] request) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + request.length);
    socket.getOutputStream().write(frame.putInt(request.length).put(request).array());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
