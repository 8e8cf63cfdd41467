package io.cedarline.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.TreeMap;

/** Speaks HTTP over a plain socket, so that tests control every byte. */
final class RawClient implements AutoCloseable {
  record Reply(int status, Map<String, String> headers, byte[] body) {
    String getText() {
      return new String(body, UTF_8);
    }
  }

  final Socket socket;
  final InputStream input;

  RawClient(InetSocketAddress address) throws IOException {
    socket = new Socket(address.getAddress(), address.getPort());
    input = new BufferedInputStream(socket.getInputStream());
  }

  void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  void sendHead(String methodAndUri, String... headers) throws IOException {
    StringBuilder head = new StringBuilder(methodAndUri).append(" HTTP/1.1\r\n");
    for (String header : headers) {
      head.append(header).append("\r\n");
    }
    sendText(head + "\r\n");
  }

  Reply exchange(String methodAndUri, String... headers) throws IOException {
    sendHead(methodAndUri, headers);
    return readReply(!methodAndUri.startsWith("HEAD"));
  }

  Reply postBody(String uri, String contentType, String encoding, byte[] body) throws IOException {
    sendHead(
        "POST " + uri,
        "Content-Type: " + contentType,
        "Content-Encoding: " + encoding,
        "Content-Length: " + body.length);
    socket.getOutputStream().write(body);
    return readReply(true);
  }

  Reply readReply(boolean hasBody) throws IOException {
    int status = Integer.parseInt(readLine().split(" ", 3)[1]);
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0], parts[1]);
    }
    int length = hasBody ? Integer.parseInt(headers.get("content-length")) : 0;
    return new Reply(status, headers, input.readNBytes(length));
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.append(new String(new byte[] {(byte) next}, ISO_8859_1));
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
