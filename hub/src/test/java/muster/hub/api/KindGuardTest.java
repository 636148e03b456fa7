package muster.hub.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.client.read.ApiException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KindGuardTest {
  private static final Grant TRUCKS =
      new Grant("trucks", Role.READ, Kinds.only(List.of("road")), null);
  private static final Grant DESK = new Grant("desk", Role.READ, Kinds.ALL, null);

  @TempDir Path hub;
  private Instant now = Instant.parse("2027-01-06T12:00:00Z");
  private final List<String> lines = new ArrayList<>();
  private final KindGuard guard = new KindGuard(new ReadLog(() -> now, lines::add));

  @Test
  void aRouteThatSaysNothingIsClosedToATokenWithKinds() throws IOException {
    Route added = Route.get("/new", Role.READ, Set.of("kind"), _ -> Reply.json("anything"));
    Tokens tokens = new Tokens(hub);
    Router router = new Router(List.of(added), tokens);

    assertThat(status(router, tokens.add(TRUCKS))).isEqualTo(403);
    assertThat(status(router, tokens.add(DESK))).isEqualTo(200);
  }

  @Test
  void aLongReplyLearnsThatItsTokenWasRevoked() throws IOException {
    List<Request> requests = new ArrayList<>();
    Route added = Route.get("/new", Role.READ, Set.of("kind"), r -> Reply.json(requests.add(r)));
    Tokens tokens = new Tokens(hub);
    status(new Router(List.of(added), tokens), tokens.add(DESK));
    requests.getFirst().checkTokenAgain();

    tokens.revoke(DESK.name());

    assertThatThrownBy(requests.getFirst()::checkTokenAgain).hasMessageContaining("revoked");
  }

  @Test
  void eachKindThatATokenReadsOrIsRefusedIsLoggedOnceAMinute() throws ApiException {
    ask(TRUCKS, "road");
    ask(TRUCKS, "road");
    ask(DESK, "road");
    assertThatThrownBy(() -> ask(TRUCKS, "a\"\nb")).hasMessageContaining("reads only road");
    now = now.plusSeconds(60);
    ask(TRUCKS, "road");

    assertThat(lines)
        .containsExactly(
            "Token trucks read kind \"road\"",
            "Token desk read kind \"road\"",
            "Token trucks was refused kind \"a\\\"\\nb\"",
            "Token trucks read kind \"road\"");
  }

  @Test
  void aFloodOfKindsNeitherFillsTheLogNorHidesARead() throws ApiException {
    for (int i = 0; i < 10_000; i++) {
      ask(DESK, "k" + i);
    }
    ask(DESK, "casualty");

    assertThat(lines)
        .hasSize(ReadLog.MAX_KINDS_A_MINUTE + 1)
        .endsWith("Token desk read every kind");
  }

  private void ask(Grant grant, String kind) throws ApiException {
    var request =
        new Request(
            "/",
            Map.of("kind", List.of(kind)),
            null,
            new byte[0],
            new ApiMemory(0).emptyLease(null),
            grant,
            _ -> {});
    guard.admit(grant, Disclosure.NAMED_KIND, request);
  }

  private static int status(Router router, String token) {
    return ((Reply.Whole)
            router.answer(
                "GET",
                "/new?kind=road",
                "Bearer " + token,
                null,
                new byte[0],
                new ApiMemory(0).emptyLease(null)))
        .status();
  }
}
