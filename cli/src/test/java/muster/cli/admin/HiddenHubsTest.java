package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import muster.cli.cluster.FreePorts;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.hub.net.LinkHooks;
import muster.hub.net.Remote;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.ServiceMessage.Envelope;
import muster.protocol.wire.ServiceMessage.TellHealth;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four hubs that can dial h0 and cannot be dialled, and a unit at the site of h1. */
class HiddenHubsTest {
  @TempDir Path root;
  private final List<Hub> hubs = new ArrayList<>();
  private volatile boolean relayForges;

  @BeforeEach
  void install() throws IOException {
    int port = FreePorts.consecutive(2);
    Path csv =
        Files.write(
            root.resolve("hubs.csv"),
            List.of(
                "role,name,address",
                "hub,h0,127.0.0.1:" + port,
                "hub,h1,lan:127.0.0.1:" + (port + 1),
                "hub,h2,none",
                "hub,h3,none",
                "hub,h4,none"));
    Path authority = root.resolve("auth");
    muster(
            "roster",
            "create",
            authority,
            csv,
            "--crashes",
            1,
            "--liars",
            1,
            "-o",
            root.resolve("change"))
        .exitedWith(0);
    muster("roster", "invite", authority, "--count", 1, "--homes", "h2", "-o", root).exitedWith(2);
    muster("roster", "invite", authority, "--count", 1, "--homes", "h1", "-o", root).exitedWith(0);
    LinkHooks forger =
        new LinkHooks() {
          @Override
          public Message outgoing(Remote remote, Message message) {
            return relayForges
                    && message
                        instanceof
                        Routed(List<Integer> path, Envelope(TellHealth told, Signature signature))
                ? new Routed(
                    path,
                    new Envelope(
                        new TellHealth(
                            told.id(),
                            told.json().replace("\"version\":\"", "\"version\":\"forged")),
                        signature))
                : message;
          }
        };
    for (int i = 0; i < 5; i++) {
      muster("join", root.resolve("h" + i), "--invite", root.resolve("h" + i + ".hubkey"))
          .exitedWith(0);
      HubFolder folder = HubFolder.open(root.resolve("h" + i));
      hubs.add(
          Hub.start(
              folder,
              HubOptions.DEFAULT,
              HubParts.real(folder).withLinks(i == 0 ? forger : LinkHooks.NONE)));
    }
    muster("roster", "submit", root.resolve("h3"), root.resolve("change"), "--wait", "60s")
        .exitedWith(0);
  }

  @AfterEach
  void stop() {
    hubs.forEach(Hub::close);
  }

  private JsonNode seenFromH2() {
    return muster("status", root.resolve("h2"), "--all", "--json")
        .exitedWith(0)
        .json()
        .path("hubs");
  }

  @Test
  void sharesTravelOverRoutes() throws IOException {
    muster("join", root.resolve("u0"), "--invite", root.resolve("u0.invite")).exitedWith(0);
    byte[] photo = new byte[500_000];
    new Random(1).nextBytes(photo);
    Path input =
        Files.writeString(
            root.resolve("input"),
            "{'kind':'road','key':'R1','op':'set','value':1,'attach':['%s']}"
                .formatted(Files.write(root.resolve("p.jpg"), photo))
                .replace('\'', '"'));

    muster("append", root.resolve("u0"), input, "--via", "h1", "--wait", "60s").exitedWith(0);

    RandomInvitationsTest.await(
        () -> muster("fetch", root.resolve("h4"), Hash.of(photo).hex()).exitCode() == 0);
    muster("fetch", root.resolve("h4"), Hash.of(photo).hex(), "-o", root.resolve("back"))
        .exitedWith(0);
    assertThat(root.resolve("back")).hasBinaryContent(photo);
  }

  @Test
  void aClusterTokenReadsTheHubOfItsUnitsSite() throws IOException {
    Path unit = root.resolve("u0");
    Path token = root.resolve("token");
    muster("join", unit, "--invite", root.resolve("u0.invite")).exitedWith(0);
    muster("token", "add", root.resolve("auth"), "--name=desk", "--all-kinds", "-o", token)
        .exitedWith(0);
    RandomInvitationsTest.await(
        () -> muster("query", root.resolve("h1"), "--kind=road", "--fresh=5s").exitCode() == 0);
    hubs.removeFirst().close();

    JsonNode ruling =
        muster(
                "decide",
                unit,
                "--hub",
                token,
                "--dry-run",
                "--fresh=0s",
                "--require=road:R1:=open",
                "--json")
            .exitedWith(1)
            .json();

    assertThat(ruling.path("hub").asText()).isEqualTo("h1");
  }

  @Test
  void anyHubShowsAllAndNoRelayCanSpeakForAnother() {
    RandomInvitationsTest.await(() ->
        seenFromH2().findValues("complete").stream().filter(JsonNode::asBoolean).count() == 5);
    assertThat(seenFromH2().findValuesAsText("reach"))
        .containsExactly("direct", "routed", "self", "routed", "routed");

    relayForges = true;
    hubs.removeLast().close();
    RandomInvitationsTest.await(() -> seenFromH2().at("/4/reach").asText().equals("none"));
    assertThat(muster("status", root.resolve("h2"), "--all").out())
        .containsPattern("h4 +none +NO ANSWER")
        .doesNotContain("forged");
  }
}
