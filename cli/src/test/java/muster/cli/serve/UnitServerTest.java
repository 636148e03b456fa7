package muster.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.write.RemoteUnit;
import muster.cli.write.Spool;
import muster.cli.write.UnitAccess;
import muster.cli.write.UnitHandle;
import muster.cli.write.UnitPaths;
import muster.client.input.RecordJson;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.depot.http.LocalConnection;
import muster.depot.http.UnitServer;
import muster.depot.mirror.Mirror;
import muster.io.folder.ClusterPlan;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A unit's local API, with no hub running. */
class UnitServerTest {
  private static final String TOKEN = "token";
  private static final String TAKE = "{\"kind\":\"n\",\"key\":\"k\",\"op\":\"add\",\"value\":-1}";

  @TempDir private Path temp;
  private Path folder;
  private Unit unit;
  private LocalRoutes routes;
  private UnitServer server;

  @BeforeEach
  void serve() throws IOException {
    var plan = ClusterPlan.of(ClusterPlan.loopback(1, FreePorts.consecutive(1)), 1, 0, 0);
    folder = ClusterFolder.create(temp.resolve("c"), plan).unit(0);
    unit = Unit.open(folder);
    routes =
        new LocalRoutes(
            UnitFolder.read(folder),
            new UnitHandle.Local(unit),
            new DispatchRoutes(folder, unit, null),
            Mirror.of(unit.folder()),
            TOKEN,
            _ -> {});
    server = new UnitServer(routes, 0);
  }

  @AfterEach
  void stop() throws IOException {
    unit.close();
    server.close();
  }

  @Test
  void unfinishedRequestsWithNoTokenKeepNoAppOut() throws IOException {
    List<Socket> strangers = new ArrayList<>();
    try {
      for (int i = 0; i < 1_100; i++) {
        strangers.add(
            new Socket(InetAddress.ofLiteral("127.0.0.1"), URI.create(server.url()).getPort()));
        strangers.getLast().getOutputStream().write("GET /v1/status HTTP/1.1\r\n".getBytes(UTF_8));
      }

      UnitAccess access = new UnitAccess(server.url(), TOKEN, null);
      assertThat(new RemoteUnit(access).status().unit()).isEqualTo("u0");
    } finally {
      for (Socket stranger : strangers) {
        stranger.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {17_000, 3_000_000})
  void aUrlThatIsTooLongGetsAReply(int length) throws IOException {
    try (Socket app = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.port())) {
      app.getOutputStream()
          .write(("GET /" + "a".repeat(length) + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
      app.shutdownOutput();

      assertThat(new String(app.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 400")
          .contains("over 16 KiB");
    }
  }

  /** A killed import's rows may still be on their way in when the next import looks for them. */
  @Test
  void theEndOfTheLogIncludesAnAppendThatIsUnderWay() throws Exception {
    unit.end();
    FutureTask<Entry> end = new FutureTask<>(unit::end);
    Thread asking = new Thread(end);
    Stream<FieldRecord> slow =
        Stream.of(TAKE)
            .map(line -> {
              asking.start();
              while (asking.isAlive() && asking.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
              }
              return RecordJson.parse(line);
            });
    unit.append(slow.iterator(), null);

    assertThat(end.get().size()).isEqualTo(1);
  }

  @Test
  void anAppAttachesWhatItHasSentAndNoPath() throws IOException {
    String line = TAKE.replace("}", ",\"attach\":[%s]}");
    assertThat(post("/v1/append?wait=0s", line.formatted("\"" + folder.resolve("key") + "\"")))
        .contains("takes no path");
    String added = post("/v1/attachments", "pixels");
    assertThat(added).contains(Hash.of("pixels".getBytes(UTF_8)).hex(), "\"image/png\"");
    assertThat(post("/v1/append?wait=0s", line.formatted(added)))
        .contains("\"seq\": 0", "\"unsaved_attachments\": 1");
  }

  @Test
  void recordsAreDroppedIfTheirCommandIsGoneBeforeTheyAreAppended() throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (Spool spool = new Spool(folder)) {
      spool.add(RecordJson.parse(TAKE));
      spool.copyTo(body);
    }
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            UnitPaths.RECORDS,
            Unpooled.wrappedBuffer(body.toByteArray()));
    request.headers().set("Authorization", "Bearer " + TOKEN);
    EmbeddedChannel channel = new EmbeddedChannel();
    LocalConnection command = new LocalConnection(channel);
    channel.pipeline().addLast(command);
    channel.writeInbound(request);
    channel.finish();

    assertThatThrownBy(() -> routes.answer(command.nextRequest(), command))
        .isInstanceOf(LocalConnection.AppGoneException.class);
    assertThat(unit.entry().size()).isZero();
  }

  /** Releases 0.1 and 0.2 wrote no version, and 0.3 and 0.4.0 no revision. */
  @ParameterizedTest
  @ValueSource(strings = {"", ", \"version\": 1"})
  void aCommandWritesNothingThroughAUnitOfAnEarlierRelease(String rest) throws IOException {
    Files.writeString(
        folder.resolve(UnitAccess.FILE_NAME),
        "{\"url\": \"%s\", \"token\": \"%s\"%s}".formatted(server.url(), TOKEN, rest));
    Path take = Files.writeString(temp.resolve("take"), TAKE);

    assertThat(muster("append", folder, take, "--wait", "0s").exitedWith(1).err())
        .contains("Restart it");
    assertThat(unit.entry().size()).isZero();
    assertThat(muster("flush", folder, "--wait", "0s").exitedWith(1).err()).contains("Restart it");
  }

  @Test
  void commandsOfEarlierReleasesFindTheVersionThatTheyAccept() {
    JsonNode file = ApiJson.MAPPER.valueToTree(new UnitAccess(server.url(), TOKEN, null));

    assertThat(file.path("version").asInt()).isEqualTo(1);
  }

  private String post(String target, String body) throws IOException {
    var http = (HttpURLConnection) URI.create(server.url() + target).toURL().openConnection();
    http.setRequestProperty("Authorization", "Bearer " + TOKEN);
    http.setRequestProperty("Content-Type", "Image/PNG; x=y");
    http.setDoOutput(true);
    http.getOutputStream().write(body.getBytes(UTF_8));
    try (InputStream in =
        http.getResponseCode() < 400 ? http.getInputStream() : http.getErrorStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
