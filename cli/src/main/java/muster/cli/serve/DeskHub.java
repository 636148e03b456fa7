package muster.cli.serve;

import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import muster.api.ApiJson;
import muster.api.ClusterToken;
import muster.api.PrivateJson;
import muster.api.ReadableKinds;
import muster.api.TokenGrant;
import muster.client.decision.Dispatcher;
import muster.client.read.ApiAccess;
import muster.client.read.ApiException;
import muster.client.read.HubClient;
import muster.client.read.KeptClient;
import muster.client.unit.Unit;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorSettings;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The hub that a unit's {@code --hub} names, and what its token may read. The holder of the unit's
 * token may read no more than that.
 */
final class DeskHub implements Dispatcher.HubOpener {
  static final String REFUSED =
      "The hub refuses this unit's token. Ask whoever runs the hub for a new one.";
  private static final String NOTE_FILE = "hub-token-kinds.json";
  private static final Duration ASK_EVERY = Duration.ofMinutes(1);
  private static final Duration FIRST_RETRY = Duration.ofSeconds(1);

  /** What a hub last said of one of its own tokens, which state no kinds themselves. */
  private record Note(String tokenHash, ReadableKinds reads) {}

  private final Unit unit;
  private final @Nullable Path hub;
  private final Path noteFile;
  private final KeptClient client = new KeptClient();
  private volatile @Nullable Note note;

  /** Whether the hub's last word was that the token is no good. */
  private volatile boolean tokenRefused;

  DeskHub(Unit unit, @Nullable Path hub) {
    this.unit = unit;
    this.hub = hub;
    this.noteFile = unit.folder().path().resolve(NOTE_FILE);
    try {
      note = ApiJson.MAPPER.readValue(noteFile.toFile(), Note.class);
    } catch (IOException _) {
      // The hub is asked again.
    }
  }

  @Override
  public HubClient open() throws IOException {
    if (hub == null) {
      throw new IOException("This unit has no hub to read. Start `muster unit` with --hub.");
    }
    return client.of(hub, unit.folder().siteHub());
  }

  boolean isNamed() {
    return hub != null;
  }

  boolean saidItCannotSave() {
    return client.saidItCannotSave();
  }

  boolean refusesToken() {
    return tokenRefused;
  }

  InputStream relay(String path, Map<String, List<String>> parameters) throws IOException {
    try {
      InputStream reply = open().relay(path, parameters);
      tokenRefused = false;
      return reply;
    } catch (ApiException e) {
      tokenRefused |= e.httpStatus() == HTTP_UNAUTHORIZED;
      throw e;
    }
  }

  /** Keeps the note up to date, until the result is closed. */
  Closeable keepAsking() {
    return Thread.ofVirtual().name("hub-token").start(this::askAgainAndAgain)::interrupt;
  }

  private void askAgainAndAgain() {
    Duration pause = FIRST_RETRY;
    while (!Thread.currentThread().isInterrupted()) {
      try {
        noteKinds();
        pause = ASK_EVERY;
      } catch (IOException _) {
        pause = Collections.min(List.of(pause.multipliedBy(2), ASK_EVERY));
      }
      LockSupport.parkNanos(pause.toNanos());
    }
  }

  /** Asks the hub what its own token may read, for the time when it will be silent. */
  void noteKinds() throws IOException {
    String token = token();
    if (token == null || ClusterToken.parse(token) != null) {
      return;
    }
    ReadableKinds reads;
    try {
      reads = open().readableKinds();
      tokenRefused = false;
    } catch (ApiException e) {
      e.rethrowUnless(HTTP_UNAUTHORIZED);
      reads = ReadableKinds.of(List.of(), null);
    }
    Note said = new Note(hashOf(token), reads);
    // The file may have been given another token meanwhile.
    if (token.equals(token())) {
      note = said;
      PrivateJson.replace(noteFile, said);
    }
  }

  /** By what is known already, since a decision has waited for its hub once. */
  @Override
  public boolean mayRead(String kind) {
    try {
      String token = token();
      if (token == null) {
        return true;
      }
      ClusterToken signed = ClusterToken.parse(token);
      if (signed != null) {
        TokenGrant grant = signed.grant();
        return ReadableKinds.of(grant.kinds(), grant.expires()).includes(kind, Instant.now())
            && !grant.isRevokedIn(unit.roster())
            && !signed.isOfRecoveredKey(unit.roster());
      }
      Note known = note;
      if (known != null && hashOf(token).equals(known.tokenHash)) {
        return !tokenRefused && known.reads.includes(kind, Instant.now());
      }
      MirrorSettings kept = Mirror.of(unit.folder()).settings();
      return kept != null
          && kept.parsedScope().areas().stream().anyMatch(area -> area.kind().equals(kind))
          && forbiddingMirror() == null;
    } catch (IOException _) {
      return false;
    }
  }

  /** As {@link #mayRead}, but a hub that answers has the last word on its own token. */
  boolean mayReadNow(String kind) throws IOException {
    String token = token();
    if (token != null && ClusterToken.parse(token) == null) {
      try (var _ = relay("/v1/query", Map.of("kind", List.of(kind), "key", List.of("-")))) {
        return true;
      } catch (ApiException _) {
        return false;
      } catch (IOException _) {
        // It is silent.
      }
    }
    return mayRead(kind);
  }

  /** Why the desk may not show the mirror, which can have a token of its own; null if it may. */
  @Nullable String forbiddingMirror() throws IOException {
    MirrorSettings kept = Mirror.of(unit.folder()).settings();
    // Whoever has a hub's folder may read all of it.
    if (hub == null || kept == null || Files.isDirectory(hub)) {
      return tokenRefused ? REFUSED : null;
    }
    MirrorSettings own = MirrorSettings.of(hub, kept.parsedScope(), Duration.ZERO);
    // Hubs refuse a replaced key's token too, which says nothing against its holder.
    if (tokenRefused && !own.isOfReplacedKey(unit.folder().roster())) {
      return REFUSED;
    }
    boolean mayRead =
        own.token() == null
            ? own.hub().equals(kept.hub()) || haveOneToken(hub, Path.of(kept.hub()))
            : own.forbidding(unit.folder().roster(), Instant.now()) == null;
    return mayRead
        ? null
        : "This unit's token for its hub may not read all that its mirror keeps, or has ended. Give `muster mirror` and `muster unit` the same --hub.";
  }

  private static boolean haveOneToken(Path one, Path other) {
    try {
      return ApiAccess.read(one).token().equals(ApiAccess.read(other).token());
    } catch (IOException _) {
      return false;
    }
  }

  /** Null with no hub, or with a hub's folder, where no token limits the desk. */
  private @Nullable String token() throws IOException {
    return hub == null || Files.isDirectory(hub) ? null : ApiAccess.read(hub).token();
  }

  private static String hashOf(String token) {
    return Hash.of(token.getBytes(UTF_8)).hex();
  }
}
