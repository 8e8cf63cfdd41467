package io.cedarline.queue;

import io.cedarline.http.HttpServerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/** Runs a queue, prints its port, and exits when the parent process closes standard input. */
public final class QueueProcessMain {
  private QueueProcessMain() {}

  static QueueServer startQueue(Path directory) throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new QueueServer(directory, HttpServerConfig.of(address, null, false, 2));
  }

  public static void main(String[] arguments) throws IOException {
    try (QueueServer server = startQueue(Path.of(arguments[0]))) {
      System.out.println(server.getAddress().getPort());
      System.in.readAllBytes();
    }
  }
}
