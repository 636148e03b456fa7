package muster.hub.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Instant;
import java.util.List;
import muster.proof.crypto.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokensTest {
  private static final String TOKEN = "ana.secret";
  private static final Instant NOON = Instant.parse("2027-01-06T12:00:00Z");

  @TempDir Path hub;
  private Instant now = NOON;

  private Tokens tokens() {
    return new Tokens(hub, () -> now);
  }

  @Test
  void aTokenWorksUntilTheMomentItExpires() throws IOException {
    var grant = new Grant("ana", Role.READ, Kinds.only(List.of("road")), NOON.plusSeconds(60));
    String token = tokens().add(grant);

    now = NOON.plusMillis(59_999);
    assertThat(tokens().grantOf(token)).isEqualTo(grant);
    now = NOON.plusSeconds(60);
    assertThat(tokens().grantOf(token)).isEqualTo(Grant.NOTHING);
    assertThat(tokens().named("ana")).isEqualTo(grant);
  }

  @Test
  void aFileOfVersion1ReadsEveryKindForEver() throws IOException {
    assertThat(grantIn("'version': 1, 'role': 'read'"))
        .isEqualTo(new Grant("ana", Role.READ, Kinds.ALL, null));
  }

  @Test
  void aFileOfVersion2ReadsWhatItNamesAndNeverDecisions() throws IOException {
    String start = "'version': 2, 'role': 'read'";
    assertThat(grantIn(start + ", 'kinds': ['road', 'decision'], 'expires_ms': 4000000000000"))
        .isEqualTo(
            new Grant(
                "ana",
                Role.READ,
                Kinds.only(List.of("road")),
                Instant.ofEpochSecond(4_000_000_000L)));
    assertThat(grantIn(start + ", 'kinds': ['decision']").kinds().includes("decision")).isFalse();
    assertThat(grantIn(start + ", 'all_kinds': true").kinds()).isEqualTo(Kinds.ALL);
    assertThat(grantIn(start).kinds()).isEqualTo(Kinds.NONE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'version': 3, 'role': 'read'",
        "'role': 'read'",
        "'version': 2",
        "'version': 2, 'role': 'read', 'kinds': [null]",
        "'version': 2, 'role': 'read', 'kinds': 7"
      })
  void aFileThatIsNotUnderstoodAllowsNothing(String fields) throws IOException {
    assertThat(grantIn(fields)).isEqualTo(Grant.NOTHING);
  }

  @Test
  void whatRootAddsBelongsToTheHubsUser() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can give files away");
    UserPrincipal user =
        hub.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
    Files.setOwner(hub, user);

    assertThat(tokens().names()).isEmpty();
    assertThat(tokens().revoke("ana")).isFalse();
    assertThat(hub).isEmptyDirectory();
    Files.setOwner(Files.createFile(hub.resolve("key")), user);
    tokens().add("ana", Role.READ);

    assertThat(Files.getOwner(hub.resolve("tokens"))).isEqualTo(user);
    assertThat(Files.getOwner(hub.resolve("tokens/ana"))).isEqualTo(user);
  }

  private Grant grantIn(String fields) throws IOException {
    String json = "{%s, 'sha256': '%s'}".formatted(fields, Hash.of(TOKEN.getBytes(UTF_8)).hex());
    Files.createDirectories(hub.resolve("tokens"));
    Files.writeString(hub.resolve("tokens/ana"), json.replace('\'', '"'));
    return tokens().grantOf(TOKEN);
  }
}
