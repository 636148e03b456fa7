package muster.hub.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import muster.api.ApiJson;
import muster.client.read.ApiAccess;
import muster.client.read.ApiException;
import muster.client.read.ChangeFilter;
import muster.client.read.FeedCursor;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.hub.attach.AttachmentLoop;
import muster.hub.attach.AttachmentRoutes;
import muster.hub.attach.AttachmentSampler;
import muster.hub.attach.ErasureRoutes;
import muster.hub.attach.SampleRoute;
import muster.hub.read.Overview;
import muster.hub.sample.Sampler;
import muster.hub.transfer.DeviceRoutes;
import muster.hub.transfer.TransferRoutes;
import muster.io.disk.BadFolderException;
import muster.protocol.Moment;
import muster.protocol.replica.DamagedException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApiServerTest {
  private static final String AUDIT = "/v1/audit/peaks?size=0&entry=1-0-" + "0".repeat(64);

  @TempDir Path folder;
  private ApiServer server;

  @BeforeEach
  void start() throws IOException {
    server = start(ApiListener.loopback(0));
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void onlyHealthAndTheConsoleNeedNoToken() throws IOException {
    for (Route route : ApiServer.routes(new StartingHub(), null)) {
      String path = route.path().replace("{hash}", "00");
      boolean open = path.equals("/health") || path.equals("/") || path.startsWith("/console/");
      for (String token : List.of("", "hub.wrong", "../api.json", "hub")) {
        String reply = send(route.method() + " " + path, token, "");
        assertThat(reply.startsWith("HTTP/1.1 401"))
            .as("%s with '%s'", path, token)
            .isEqualTo(!open);
      }
    }
  }

  @Test
  void healthAnswersHeadAsItDoesGet() throws IOException {
    String head = send("HEAD /health", "", "");

    assertThat(head).startsWith(send("GET /health", "", "").substring(0, 12)).endsWith("\r\n\r\n");
  }

  @Test
  void aDiskThatGivesNoReadsIsAReasonToAskElsewhereAndNoInternalError() throws IOException {
    DamagedException outage = new DamagedException("most reads of the disk fail");
    for (RuntimeException failure :
        List.of(outage, new IllegalStateException("no proof", outage))) {
      Route reading =
          Route.get(
              "/v1/reading",
              Role.READ,
              Set.of(),
              _ -> {
                throw failure;
              });
      server.close();
      server = ApiServer.start(folder, ApiListener.loopback(0), new StartingHub(), reading);

      assertThat(send("GET /v1/reading", server.access().token(), "")).startsWith("HTTP/1.1 503");
    }
  }

  @Test
  void aTokenWhoseFileCannotBeReadIsNeitherLetInNorCalledWrong() throws IOException {
    String token = new Tokens(folder).add("ana", Role.READ);
    Path file = folder.resolve("tokens/ana");
    Path aside = Files.move(file, folder.resolve("aside"));
    Files.createDirectory(file);

    assertThat(send("GET /v1/openapi.json", token, "")).startsWith("HTTP/1.1 503");
    assertThat(send("POST /v1/prove", token, "Content-Length: 1\r\n")).startsWith("HTTP/1.1 503");

    Files.delete(file);
    Files.move(aside, file);
    assertThat(send("GET /v1/openapi.json", token, "")).startsWith("HTTP/1.1 200");
  }

  @Test
  void aTokenWorksFromAddingToRevokingAndOnlyInItsRole() throws IOException {
    Tokens tokens = new Tokens(folder);
    String reader = tokens.add("ana", Role.READ);
    assertThat(send("GET /v1/prove", reader, "")).startsWith("HTTP/1.1 503");
    assertThat(send("GET " + AUDIT, reader, ""))
        .startsWith("HTTP/1.1 403")
        .contains("--role audit");
    assertThat(send("GET " + AUDIT, tokens.add("bo", Role.AUDIT), "")).startsWith("HTTP/1.1 503");

    tokens.revoke("ana");

    assertThat(send("GET /v1/prove", reader, "")).startsWith("HTTP/1.1 401");
  }

  @Test
  void apiJsonIsPrivateAndOutlivesARestartUnlessItsTokenIsRevoked() throws IOException {
    ApiAccess first = server.access();
    String token = first.token();
    Path file = folder.resolve(ApiAccess.FILE_NAME);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(folder.resolve("tokens/hub")).content().doesNotContain(token.substring(4));

    restart(ApiListener.loopback(0));
    assertThat(ApiAccess.read(folder)).isEqualTo(first);

    new Tokens(folder).revoke(Tokens.OWN);
    restart(ApiListener.loopback(0));
    assertThat(server.access().token()).isNotEqualTo(token);
  }

  @Test
  void anUploadIsGivenUpOnlyOnceItStopsArriving() {
    EmbeddedChannel reader = new EmbeddedChannel();
    server.serve(reader);
    String head =
        "POST /v1/prove HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: 99\r\n\r\n"
            .formatted(server.access().token());
    reader.writeInbound(Unpooled.copiedBuffer(head, UTF_8));

    for (int tick = 0; tick < 20; tick++) {
      assertThat(reader.isOpen()).as("after %d s", 30 * tick).isTrue();
      reader.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
      reader.advanceTimeBy(30, TimeUnit.SECONDS);
      reader.runPendingTasks();
    }
    for (int tick = 0; tick < 3; tick++) {
      reader.advanceTimeBy(30, TimeUnit.SECONDS);
      reader.runPendingTasks();
    }

    assertThat(reader.isOpen()).isFalse();
  }

  @Test
  void aRestartMovesToAnotherPortIfTheLastIsTaken() throws IOException {
    int last = URI.create(server.access().url()).getPort();
    server.close();
    try (var taken = new ServerSocket(last, 1, InetAddress.getLoopbackAddress())) {
      server = start(ApiListener.loopback(0));
      assertThat(URI.create(server.access().url()).getPort()).isNotEqualTo(taken.getLocalPort());
      assertThat(get("/")).startsWith("HTTP/1.1 200");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/query",
        "/v1/query?kind=road&max_age=1",
        "/v1/query?kind=road&kind=supply",
        "/v1/query?kind=road&key=a&prefix=a",
        "/v1/query?kind=road&unit=u1",
        "/v1/query?kind=road&key=100%",
        "/v1/query?kind=road&key=é",
        "/v1/query?kind=road&key=caf%E9",
        "/v1/query?kind=%ff",
        "/v1/query?kind=road&prefix=%C3",
        "/v1/query?kind=road&key=%ED%A0%80",
        "/v1/query?kind=road&limit=0",
        "/v1/query?unit=u1&from=-1",
        "/v1/query?kind=road&limit=10001",
        "/v1/prove?fresh_ms=60001",
        "/v1/prove?fresh_ms=1&covers=u1",
        "/v1/prove?fresh_ms=1&nonce=xyz",
        "/v1/proofs/xyz",
        "/v1/audit/records?entry=1"
      })
  void aBadParameterIsRefused(String target) throws IOException {
    assertThat(get(target)).startsWith("HTTP/1.1 400").contains("{\"error\":");
  }

  @Test
  void aKeyArrivesAsItWasWritten() throws IOException {
    String key = "a+b &c=d;e%2F/é😀#";
    assertThatThrownBy(
            () -> HubClient.open(folder).query(Question.ofKey("k", key), ReadOptions.RECENT))
        .hasMessageContaining("text=" + key + ",");
  }

  @Test
  void anOversizedRequestIsRefusedBeforeItsBodyIsSent() throws IOException {
    String token = server.access().token();
    assertThat(send("POST /v1/prove", token, "Content-Length: 14000000\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(send("POST /v1/prove", "", "Content-Length: 1000\r\n")).startsWith("HTTP/1.1 401");
    assertThat(get("/v1/query?kind=" + "k".repeat(17_000))).contains(" 400 ", "16 KiB");
    assertThat(get("/v1/prove")).startsWith("HTTP/1.1 503");
  }

  @Test
  void anOversizedBodyThatIsSentAnywayStillGetsItsRefusal() throws IOException {
    String head =
        "POST /v1/prove HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: 30000000\r\n\r\n"
            .formatted(server.access().token());
    assertThat(exchange(head + "x".repeat(30_000_000))).startsWith("HTTP/1.1 413");
  }

  @Test
  void aLongReplyBreaksOffOnceItsTokenIsRevoked() throws IOException {
    Tokens tokens = new Tokens(folder);
    Route export =
        Route.get(
            "/export",
            Role.READ,
            Set.of(),
            _ ->
                new Reply.Streamed(out -> {
                  tokens.revoke("ana");
                  out.write(new byte[1 << 20]);
                  out.write("secret".getBytes(UTF_8));
                }));
    server.close();
    server = ApiServer.start(folder, ApiListener.loopback(0), new StartingHub(), export);

    assertThat(send("GET /export", tokens.add("ana", Role.READ), ""))
        .startsWith("HTTP/1.1 200")
        .doesNotContain("secret", "\r\n0\r\n\r\n");
  }

  @Test
  void aReadWhoseTokenIsRevokedWhileItWaitsGetsNothing() throws IOException {
    Tokens tokens = new Tokens(folder);
    Route waiting =
        Route.get(
            "/waiting",
            Role.READ,
            Set.of(),
            _ -> {
              tokens.revoke("ana");
              return Reply.json(List.of("secret"));
            });
    server.close();
    server = ApiServer.start(folder, ApiListener.loopback(0), new StartingHub(), waiting);

    assertThat(send("GET /waiting", tokens.add("ana", Role.READ), ""))
        .startsWith("HTTP/1.1 401")
        .doesNotContain("secret");
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    String headers = " HTTP/1.1\r\nAuthorization: Bearer " + server.access().token() + "\r\n";
    String replies =
        exchange(
            "GET /v1/query?kind=first"
                + headers
                + "\r\nGET /stream"
                + headers
                + "\r\n"
                + "GET /v1/query?kind=third"
                + headers
                + "Connection: close\r\n\r\n");
    assertThat(replies).containsSubsequence("first", "streamed", "\r\n0\r\n\r\n", "third");
  }

  @Test
  void aStreamThatFailsNeverLooksWhole() throws IOException {
    assertThat(get("/stream?fail")).contains("streamed").doesNotContain("\r\n0\r\n\r\n");
  }

  @Test
  void aClientOfHttp10GetsNoChunks() throws IOException {
    assertThat(getByHttp10("/stream"))
        .doesNotContainIgnoringCase("chunked")
        .endsWith("\r\n\r\nstreamed");
  }

  @Test
  void aStreamThatFailsResetsAClientOfHttp10() {
    assertThatThrownBy(() -> getByHttp10("/stream?fail")).isInstanceOf(SocketException.class);
  }

  @Test
  void offLoopbackNeedsTls() {
    assertThatThrownBy(() -> new ApiListener(InetAddress.ofLiteral("0.0.0.0"), 0, null))
        .hasMessageContaining("only with TLS");
  }

  @Test
  void overTlsAClientTrustsOnlyTheCertificateInApiJson() throws Exception {
    serveTls(selfSigned());

    ApiAccess access = ApiAccess.read(folder);
    assertThat(access.url()).startsWith("https://127.0.0.1:");
    assertThat(access.certificate()).doesNotContain("PRIVATE");
    assertThatThrownBy(() -> HubClient.open(folder).status()).isInstanceOf(ApiException.class);
    var misled = new ApiAccess(access.url(), access.token(), selfSigned().getCertificatePEM());
    assertThatThrownBy(() -> new HubClient(misled, Duration.ofSeconds(30)).status())
        .isNotInstanceOf(ApiException.class)
        .hasMessageContaining("No answer");
  }

  @Test
  void aRenewedCertificateIsServedAndPutInApiJsonWithNoRestart() throws Exception {
    serveTls(selfSigned());
    ApiAccess first = ApiAccess.read(folder);

    X509Bundle renewed = selfSigned();
    Files.writeString(
        folder.resolve("api.pem"), renewed.getCertificatePEM() + renewed.getPrivateKeyPEM());
    while (ApiAccess.read(folder).equals(first)) {
      Thread.sleep(50);
    }

    assertThatThrownBy(() -> HubClient.open(folder).status()).hasMessageContaining("starting");
  }

  @Test
  void aCertificateThatThePinnedOneSignedIsRefused() throws Exception {
    X509Bundle pinned = selfSigned();
    serveTls(
        new CertificateBuilder()
            .subject("CN=other")
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(pinned));
    var access =
        new ApiAccess(server.access().url(), server.access().token(), pinned.getCertificatePEM());

    assertThatThrownBy(() -> new HubClient(access, Duration.ofSeconds(30)).status())
        .isNotInstanceOf(ApiException.class);
  }

  @Test
  @Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anUploadOverTlsEndsIfTheFarSideStopsReading() throws Exception {
    Duration timeout = Duration.ofSeconds(5);
    while (!stallsAnUpload(timeout)) {
      timeout = timeout.multipliedBy(2);
    }
  }

  /** Returns false if the same timeout ended the handshake, so that no upload began. */
  private boolean stallsAnUpload(Duration timeout) throws Exception {
    X509Bundle identity = selfSigned();
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(identity.toKeyManagerFactory().getKeyManagers(), null, null);
    try (ServerSocket listener =
        tls.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var access =
          new ApiAccess(
              "https://127.0.0.1:" + listener.getLocalPort(),
              "token",
              identity.getCertificatePEM());
      List<FeedCursor.Prefix> log = Collections.nCopies(100, new FeedCursor.Prefix(1, 1));
      var huge = new FeedCursor(0, 1, Collections.nCopies(40_000, log), false);
      var upload =
          new FutureTask<>(() ->
              new HubClient(access, timeout).changes(ChangeFilter.ALL, huge, ReadOptions.RECENT));
      Thread.ofPlatform().daemon().start(upload);
      try (Socket frozen = listener.accept()) {
        assertThat(frozen.getInputStream().read()).isEqualTo('P');
        assertThatThrownBy(upload::get).hasMessageContaining("No answer");
        return true;
      } catch (IOException _) {
        assertThatThrownBy(upload::get).hasMessageContaining("No answer");
        return false;
      }
    }
  }

  private void serveTls(X509Bundle identity) throws IOException {
    Path both = folder.resolve("api.pem");
    Files.writeString(both, identity.getCertificatePEM() + identity.getPrivateKeyPEM());
    restart(new ApiListener(InetAddress.getLoopbackAddress(), 0, new ApiListener.Tls(both, both)));
  }

  @Test
  void theKeyOfAnotherCertificateIsRefusedAtTheStart() throws Exception {
    Path both = folder.resolve("api.pem");
    Files.writeString(both, selfSigned().getCertificatePEM() + selfSigned().getPrivateKeyPEM());
    var listener =
        new ApiListener(InetAddress.getLoopbackAddress(), 0, new ApiListener.Tls(both, both));
    assertThatThrownBy(() -> ApiServer.start(folder, listener, new StartingHub()))
        .isInstanceOf(BadFolderException.class)
        .hasMessageContaining("not that of the certificate");
  }

  @Test
  void openApiListsExactlyTheRoutesWithTheirRolesAndParameters() throws IOException {
    String reply = get("/v1/openapi.json");
    JsonNode spec =
        ApiJson.MAPPER
            .reader()
            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .readTree(reply.substring(reply.indexOf("\r\n\r\n")));
    Map<String, String> described = new HashMap<>();
    for (var path : spec.path("paths").properties()) {
      for (var method : path.getValue().properties()) {
        Set<String> names = new TreeSet<>();
        for (JsonNode listed : method.getValue().path("parameters")) {
          JsonNode parameter =
              listed.has("$ref") ? spec.at(listed.get("$ref").asText().substring(1)) : listed;
          if (parameter.path("in").asText().equals("query")) {
            names.add(parameter.path("name").asText());
          }
        }
        String role = method.getValue().at("/security/0/token/0").asText(Role.ANYONE.word());
        described.put(method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(), role + names);
      }
    }
    Map<String, String> served = new HashMap<>();
    List<Route> routes = new ArrayList<>(ApiServer.routes(new StartingHub(), null));
    routes.add(PouchRoute.route(_ -> null));
    routes.addAll(
        new TransferRoutes(
                () -> null,
                _ -> new CompletableFuture<>(),
                _ -> List.of(),
                () -> {
                  throw new ApiException(503, "starting");
                })
            .routes());
    routes.addAll(new OverviewRoutes(Optional.<Overview>empty()::orElseThrow).routes());
    AttachmentLoop attachments = new AttachmentLoop(() -> new Moment(0, 0), () -> null);
    routes.add(
        SampleRoute.of(new Sampler(() -> new Moment(0, 0)), new AttachmentSampler(attachments)));
    routes.addAll(new BaseMapRoutes(folder).routes());
    routes.addAll(new AttachmentRoutes(attachments).routes());
    routes.addAll(new DeviceRoutes(() -> null, _ -> {}).routes());
    routes.addAll(new ErasureRoutes(attachments).routes());
    routes.addAll(Metrics.routes(new StartingHub(), _ -> List.of()));
    routes.add(new RecordsRoute(() -> null).route());
    for (Route route : routes) {
      if (!route.path().equals("/") && !route.path().startsWith("/console/")) {
        served.put(
            route.method() + " " + route.path(),
            route.role().word() + new TreeSet<>(route.parameters()));
      }
    }
    assertThat(described).isEqualTo(served);
  }

  private static X509Bundle selfSigned() throws Exception {
    return new CertificateBuilder()
        .subject("CN=h0")
        .addSanIpAddress("127.0.0.1")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private ApiServer start(ApiListener listener) throws IOException {
    Route stream =
        Route.get(
            "/stream",
            Role.READ,
            Set.of("fail"),
            request -> {
              boolean fail = request.flag("fail");
              return new Reply.Streamed(out -> {
                out.write("streamed".getBytes(UTF_8));
                out.flush();
                if (fail) {
                  throw new IOException("planned by the test");
                }
              });
            });
    return ApiServer.start(folder, listener, new StartingHub(), stream);
  }

  private void restart(ApiListener listener) throws IOException {
    server.close();
    server = start(listener);
  }

  private String get(String target) throws IOException {
    return send("GET " + target, server.access().token(), "");
  }

  private String getByHttp10(String target) throws IOException {
    return exchange(
        "GET %s HTTP/1.0\r\nAuthorization: Bearer %s\r\nConnection: keep-alive\r\n\r\n"
            .formatted(target, server.access().token()));
  }

  private String send(String line, String token, String headers) throws IOException {
    return exchange(
        "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nConnection: close\r\n%s\r\n"
            .formatted(line, token, headers));
  }

  private String exchange(String requests) throws IOException {
    URI url = URI.create(server.access().url());
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
