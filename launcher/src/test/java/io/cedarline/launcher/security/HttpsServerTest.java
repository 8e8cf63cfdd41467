package io.cedarline.launcher.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.client.http.ConnectionSettings;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.security.Principal;
import io.cedarline.common.security.Role;
import io.cedarline.http.Authentication;
import io.cedarline.http.CredentialVerifier;
import io.cedarline.http.HttpServer;
import io.cedarline.http.HttpServerConfig;
import io.cedarline.http.Method;
import io.cedarline.http.RestResponse;
import io.cedarline.http.Route;
import io.cedarline.http.Router;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP server, with the files that {@code cedarline certificates} makes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpsServerTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

  /** Accepts every API key as a writer, after a delay in which more input arrives. */
  private static final class DelayedVerifier implements CredentialVerifier {
    @Override
    public CompletableFuture<Optional<Authentication>> verifyApiKey(String digest) {
      return CompletableFuture.supplyAsync(
          () ->
              Optional.of(
                  Authentication.ofConstant(
                      new Principal("writer", List.of(Role.WRITE), List.of()))),
          CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS));
    }

    @Override
    public CompletableFuture<Optional<Authentication>> verifyPassword(
        String name, String password, InetAddress client) {
      return CompletableFuture.supplyAsync(
          Optional::empty, CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS));
    }
  }

  /** Learns of the deletion of every API key only when it reads the latest credentials. */
  private static final class LaggingVerifier implements CredentialVerifier {
    private volatile boolean knowsDeletion;

    @Override
    public CompletableFuture<Optional<Authentication>> verifyApiKey(String digest) {
      Principal writer = new Principal("writer", List.of(Role.WRITE), List.of());
      return CompletableFuture.completedFuture(
          Optional.of(new Authentication(writer, this::checkCredential)));
    }

    private void checkCredential() {
      if (knowsDeletion) {
        throw new CedarlineException(ErrorType.UNAUTHENTICATED, "the key was deleted");
      }
    }

    @Override
    public CompletableFuture<Optional<Authentication>> verifyPassword(
        String name, String password, InetAddress client) {
      return EMPTY.verifyPassword(name, password, client);
    }

    @Override
    public CompletableFuture<?> awaitLatestCredentials() {
      knowsDeletion = true;
      return CompletableFuture.completedFuture(null);
    }
  }

  private CredentialVerifier verifier = new DelayedVerifier();

  @TempDir private Path directory;
  private HttpServer server;

  private void startServer(Duration stallTimeout) throws IOException {
    ClusterSecrets secrets = new ClusterSecrets(directory);
    secrets.issueCertificates(
        List.of(CertificateSubject.parse("n0=localhost")), List.of(), Duration.ofDays(1));
    Router router = new Router();
    router.add(
        Route.ofPublicContent()
            .at("/page")
            .handledBy(_ -> RestResponse.ofText(200, "page").toFuture()));
    router.add(
        Route.of(Role.WRITE, Method.POST)
            .at("/length")
            .withBody()
            .handledBy(
                request ->
                    RestResponse.ofText(200, "length=" + request.getBody().length).toFuture()));
    HttpServerConfig config =
        new HttpServerConfig(
            new InetSocketAddress(LOOPBACK, 0),
            new SecurityDirectory(secrets.getNodeDirectory("n0")).read(),
            false,
            1,
            4 << 20,
            32 << 20,
            16,
            stallTimeout);
    server = new HttpServer(config, router, verifier);
    server.listen();
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  private String exchangeOverTls(String requests) throws IOException {
    ConnectionSettings settings =
        ConnectionSettings.DEFAULT.withTrustedCertificates(
            new ClusterSecrets(directory).getAuthorityFile());
    try (Socket socket =
        settings
            .httpClient()
            .sslContext()
            .getSocketFactory()
            .createSocket(LOOPBACK, server.getAddress().getPort())) {
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String formatPost(String header, int bodyLength) {
    return "POST /length HTTP/1.1\r\n%s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(header, bodyLength, "1".repeat(bodyLength));
  }

  @Test
  void authenticatesEachPipelinedRequestByItself() throws IOException {
    startServer(LONG_TIMEOUT);
    String responses =
        exchangeOverTls(
            formatPost("Authorization: ApiKey key", 1_000_000)
                + formatPost("Accept: */*", 300_000)
                + formatPost("Authorization: Basic YTpi", 200_000)
                + formatPost("Authorization: ApiKey key\r\nConnection: close", 7));

    assertThat(responses)
        .containsSubsequence(
            "length=1000000", "HTTP/1.1 401", "is missing", "HTTP/1.1 401", "is wrong", "length=7");
    assertThat(responses).doesNotContain("length=300000", "length=200000");
  }

  @Test
  void confirmsTheCredentialOfAWriteWhoseHandlerDoesNot() throws IOException {
    verifier = new LaggingVerifier();
    startServer(LONG_TIMEOUT);

    assertThat(exchangeOverTls(formatPost("Authorization: ApiKey key\r\nConnection: close", 7)))
        .contains("HTTP/1.1 401", "the key was deleted");
  }

  @Test
  void servesOnlyPublicContentWithoutCredentials() throws IOException {
    startServer(LONG_TIMEOUT);
    String responses =
        exchangeOverTls(
            "GET /page HTTP/1.1\r\n\r\n"
                + """
                GET /page HTTP/1.1

                GET /page HTTP/1.1
                Content-Length: 2

                {}GET /unknown HTTP/1.1
                Connection: close

                """
                    .replace("\n", "\r\n"));

    assertThat(responses)
        .containsSubsequence(
            "HTTP/1.1 200", "HTTP/1.1 401", "www-authenticate: Basic", "HTTP/1.1 401");
  }

  @Test
  void tellsAPlaintextClientToUseHttps() throws IOException {
    startServer(LONG_TIMEOUT);
    try (Socket socket = new Socket(LOOPBACK, server.getAddress().getPort())) {
      socket.getOutputStream().write("GET /page HTTP/1.1\r\n\r\n".getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 400")
          .contains("use https://");
    }
  }

  @Test
  void closesAConnectionThatNeverAuthenticates() throws IOException {
    startServer(Duration.ofMillis(200));
    try (Socket socket = new Socket(LOOPBACK, server.getAddress().getPort())) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }
}
