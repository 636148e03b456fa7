package muster.cli.read;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import muster.api.ClusterToken;
import muster.api.TokenGrant;
import muster.client.read.ApiAccess;
import muster.client.read.ApiException;
import muster.client.read.ClusterHubs;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.io.folder.NodeFolder;
import muster.io.tls.Tls;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterTokensTest {
  @TempDir private Path work;
  private RunningCluster cluster;
  private Path authority;

  @BeforeEach
  void start() throws IOException {
    cluster = new RunningCluster(work);
    authority = cluster.folder.path().resolve("authority");
    for (int hub = 0; hub < 3; hub++) {
      cluster.awaitCurrent(hub);
    }
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void everyHubAcceptsATokenThatItHasNeverHeardOfForItsKindsAndItsTime() throws Exception {
    String trucks = add("trucks", "--kind", "road").token();
    String brief = add("brief", "--kind", "road", "--expires", "1ms").token();

    for (int hub = 0; hub < 3; hub++) {
      assertThat(status(hub, trucks, "road")).isEqualTo(200);
      assertThat(status(hub, trucks, "casualty")).isEqualTo(403);
      assertThat(status(hub, brief, "road")).isEqualTo(401);
    }
    muster("query", work.resolve("trucks.json"), "--kind", "road").exitedWith(0);
    muster("query", work.resolve("trucks.json"), "--kind", "casualty").exitedWith(1);
    muster("export", work.resolve("trucks.json"), "-o", work.resolve("all")).exitedWith(1);
    add("auditor", "--role", "audit");
    muster("export", work.resolve("auditor.json"), "-o", work.resolve("all")).exitedWith(0);
    muster("token", "add", authority, "--name", "trucks").exitedWith(2);
    muster("token", "add", authority, "--name", "boss", "--role", "admin").exitedWith(2);
  }

  @Test
  void aTokenExpiresThoughNobodySaidWhen() throws IOException {
    add("desk", "--kind", "road");

    assertThat(muster("token", "list", authority, "--json").json().hasNonNull("expires")).isTrue();
  }

  @Test
  void aTokenIsWorthNothingIfItIsChangedOrLacksItsSecret() throws IOException {
    ApiAccess access = add("trucks", "--kind", "road");
    ClusterToken token = parsed(access);
    SigningKey secret = Objects.requireNonNull(token.secretIn(access.token()));
    SigningKey other = SigningKey.generate(new SecureRandom());
    var wider = new TokenGrant("trucks", secret.verifyingKey(), 0, TokenGrant.Use.READ, null, null);
    Hash id = Hash.fromHex(hubsOf(access).id());

    assertThat(
            List.of(
                token.text(),
                token.text() + ".",
                token.textWith(other),
                new ClusterToken(wider, token.signature()).textWith(secret),
                ClusterToken.sign(wider, id, other).textWith(secret)))
        .allSatisfy(bad -> assertThat(status(0, bad, "road")).isEqualTo(401));
    assertThat(atRosterPort(access, secret, token.text())).isEqualTo("HTTP/1.1 200");
    assertThat(atRosterPort(access, other, token.text())).isEqualTo("HTTP/1.1 401");
    assertThat(atRosterPort(access, secret, "")).isEqualTo("HTTP/1.1 401");
    assertThat(atRosterPort(access, secret, cluster.hub(0).access().token()))
        .isEqualTo("HTTP/1.1 401");
  }

  @Test
  void aClientTalksToNobodyButTheOwnerOfTheListedKey() throws IOException {
    ApiAccess access = add("trucks");
    ClusterHubs real = hubsOf(access);
    ClusterHubs.Listed first = real.hubs().getFirst();
    var misplaced =
        new ClusterHubs.Listed("h1", first.host(), first.port(), real.hubs().get(1).key());
    var misled =
        new ApiAccess(
            "", access.token(), null, null, new ClusterHubs(real.id(), 2, List.of(misplaced)));

    assertThatThrownBy(() -> new HubClient(misled, RunningCluster.PATIENCE).status())
        .hasMessageContaining("wrong key");
  }

  @Test
  void aRevocationHoldsThroughARestartAndAtAHubThatIsPutBackFromAnOlderCopy() throws Exception {
    String stolen = add("stolen", "--kind", "road").token();
    String kept = add("kept", "--kind", "road").token();
    cluster.hub(2).close();
    copy(cluster.folder.hub(2), work.resolve("backup"));
    cluster.start(2, UnaryOperator.identity());

    revoke(authority, "stolen");
    for (int hub = 0; hub < 3; hub++) {
      awaitStatus(hub, stolen, 401);
    }
    cluster.close();
    Files.move(cluster.folder.hub(2), work.resolve("burnt"));
    Files.move(work.resolve("backup"), cluster.folder.hub(2));
    cluster.start(2, UnaryOperator.identity());
    assertThat(status(2, stolen, "road")).isEqualTo(503);
    cluster.start(0, UnaryOperator.identity());
    assertThat(status(0, stolen, "road")).isEqualTo(401);
    cluster.start(1, UnaryOperator.identity());

    assertThat(eventually(() -> status(2, stolen, "road"), status -> status != 503)).isEqualTo(401);
    awaitStatus(2, kept, 200);
  }

  @Test
  void revokingAllSparesLaterTokensAndOneHubCanActWithoutTheAuthority() throws Exception {
    String old = add("desk", "--kind", "road").token();
    revoke(authority, "--all");
    ApiAccess later = add("desk", "--kind", "road");

    awaitStatus(1, old, 401);
    assertThat(status(1, later.token(), "road")).isEqualTo(200);
    assertThat(muster("token", "list", authority).out())
        .containsOnlyOnce("REVOKED")
        .hasLineCount(2);

    muster("token", "revoke", cluster.folder.hub(1), "--name", parsed(later).grant().fullName())
        .exitedWith(0);
    assertThat(status(1, later.token(), "road")).isEqualTo(401);
    assertThat(status(0, later.token(), "road")).isEqualTo(200);
  }

  @Test
  void aNameIsRevokedAlsoForATokenThatTheFolderHasForgottenAndCanBeGivenAgain() throws Exception {
    Path backup = work.resolve("backup");
    copy(authority, backup);
    Path file = work.resolve("forgotten.json");
    muster("token", "add", backup, "--name=trucks", "--kind=road", "-o", file).exitedWith(0);
    String forgotten = ApiAccess.read(file).token();
    add("trucks", "--kind", "road");
    awaitStatus(0, forgotten, 200);

    revoke(authority, "trucks");
    awaitStatus(0, forgotten, 401);

    String again = add("trucks", "--kind", "road").token();
    awaitStatus(0, again, 200);
    revoke(authority, "--all");
    awaitStatus(0, again, 401);
  }

  @Test
  void revocationsOnBothBranchesHoldWhileTheRosterIsForked() throws Exception {
    String one = add("one", "--kind", "road").token();
    String two = add("two", "--kind", "road").token();
    Path rival = work.resolve("rival");
    copy(authority, rival);
    revoke(authority, "one");
    muster("roster", "revoke-token", rival, "two", "-o", work.resolve("other")).exitedWith(0);

    assertThat(cluster.hub(1).ingest(NodeFolder.open(rival).rosterRun()).join()).isNull();

    for (int hub = 0; hub < 3; hub++) {
      eventually(cluster.client(hub)::roster, branches -> branches.size() == 2);
      assertThat(List.of(status(hub, one, "road"), status(hub, two, "road"))).containsOnly(401);
    }
  }

  private ApiAccess add(String name, Object... options) throws IOException {
    Path file = work.resolve(name + ".json");
    muster(
            Stream.concat(
                    Stream.of("token", "add", authority, "--name", name, "-o", file),
                    Stream.of(options))
                .toArray())
        .exitedWith(0);
    return ApiAccess.read(file);
  }

  private void revoke(Path signer, String what) {
    Path change = work.resolve("change");
    muster("roster", "revoke-token", signer, what, "-o", change).exitedWith(0);
    muster("roster", "submit", cluster.folder.hub(0), change).exitedWith(0);
  }

  private void awaitStatus(int hub, String token, int wanted) throws Exception {
    eventually(() -> status(hub, token, "road"), status -> status == wanted);
  }

  /** As a bearer, at the hub's own API. */
  private int status(int hub, String token, String kind) throws IOException {
    var access = new ApiAccess(cluster.hub(hub).access().url(), token, null);
    try {
      new HubClient(access, RunningCluster.PATIENCE)
          .query(Question.ofKey(kind, "k"), ReadOptions.RECENT);
      return 200;
    } catch (ApiException e) {
      return e.httpStatus();
    }
  }

  private static String atRosterPort(ApiAccess access, SigningKey key, String token)
      throws IOException {
    ClusterHubs.Listed hub = hubsOf(access).hubs().getFirst();
    try (Socket socket =
        new Tls(key).secure(new Socket(hub.host(), hub.port()), null, Tls.READER_PROTOCOL)) {
      String request = "GET /health HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8);
    }
  }

  private static ClusterHubs hubsOf(ApiAccess access) {
    return Objects.requireNonNull(access.cluster());
  }

  private static ClusterToken parsed(ApiAccess access) {
    return Objects.requireNonNull(ClusterToken.parse(access.token()));
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
