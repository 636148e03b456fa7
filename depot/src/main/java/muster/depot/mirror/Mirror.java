package muster.depot.mirror;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import muster.api.ApiJson;
import muster.api.ClusterToken;
import muster.api.Finding;
import muster.api.mirror.BytePatch;
import muster.api.mirror.MirrorRequest;
import muster.api.mirror.MirrorScope;
import muster.api.pouch.MirrorOrder;
import muster.api.pouch.ParcelReply;
import muster.client.read.ApiAccess;
import muster.client.read.HubClient;
import muster.client.read.ShortReply;
import muster.client.unit.UnitFolder;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.disk.FolderDisk;
import muster.io.disk.FolderLock;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.ShortProof;
import muster.proof.merge.Keys;
import muster.proof.merge.QueryVersion;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's settings and its edition, in its unit's folder. Each file is replaced whole, so
 * readers take no lock. Several threads and programs may use it at once.
 */
public final class Mirror {
  private static final String LOCK = "mirror.lock";
  private static final String SETTINGS = "mirror.json";
  private static final String EDITION = "mirror.proof";
  private static final Duration LOCK_WAIT = Duration.ofSeconds(30);

  /** Keeps other writers out until it is closed. */
  public interface Lock {
    Closeable take() throws IOException;
  }

  /** As {@link HubClient#mirror}. */
  public interface Source {
    Fetched fetch(MirrorRequest request, Function<byte[], Fetched> check) throws IOException;
  }

  /**
   * An edition that has been checked, and has yet to be installed.
   *
   * @param roster one that starts with the edition's
   * @param patchBytes what the hub sent for it
   */
  public record Fetched(Edition edition, Roster roster, MirrorRequest request, int patchBytes) {
    @Nullable String lackOf(@Nullable Edition held) {
      Hash challenge = request.challenge();
      return held == null
          ? null
          : edition.lackOf(
              held, roster, request.roster(), held.marking(challenge).equals(challenge));
    }
  }

  private record Loaded(Hash stamp, @Nullable Edition edition) {}

  private final Disk disk;
  private final Hash cluster;
  private final Lock lock;
  private final InstantSource clock;
  private volatile @Nullable Loaded loaded;

  public Mirror(Disk disk, Hash cluster, Lock lock, InstantSource clock) {
    this.disk = disk;
    this.cluster = cluster;
    this.lock = lock;
    this.clock = clock;
  }

  public static boolean isAt(Path unit) {
    return Files.exists(unit.resolve(SETTINGS));
  }

  public static Mirror of(UnitFolder unit) throws IOException {
    Path folder = unit.path();
    return new Mirror(
        FolderDisk.at(folder),
        unit.roster().cluster(),
        () -> FolderLock.await(folder, LOCK, LOCK_WAIT),
        InstantSource.system());
  }

  /** Null if the unit keeps no mirror. */
  public @Nullable MirrorSettings settings() throws IOException {
    try {
      return ApiJson.MAPPER.readValue(read(SETTINGS), MirrorSettings.class);
    } catch (NoSuchFileException _) {
      return null;
    } catch (JsonProcessingException e) {
      throw new IOException(
          "The mirror's settings are damaged. Run `muster mirror` again, with --hub and --scope.",
          e);
    }
  }

  public void configure(MirrorSettings settings) throws IOException {
    try (var _ = lock.take()) {
      disk.replace(SETTINGS, ApiJson.MAPPER.writeValueAsBytes(settings));
    }
  }

  /** Changes only the token, and only if the other settings still stand. */
  void noteToken(MirrorSettings old, MirrorSettings now) throws IOException {
    try (var _ = lock.take()) {
      if (old.equals(settings())) {
        disk.replace(SETTINGS, ApiJson.MAPPER.writeValueAsBytes(now));
      }
    }
  }

  public void remove() throws IOException {
    try (var _ = lock.take()) {
      for (String name : List.of(EDITION + ".tmp", EDITION, SETTINGS)) {
        disk.delete(name);
      }
      disk.syncFolder();
    }
  }

  /** Null if there is none, or it is damaged. The next renewal then brings a whole one. */
  public @Nullable Edition edition() throws IOException {
    try {
      Hash stamp = disk.stampOf(EDITION);
      Loaded known = loaded;
      if (known == null || !known.stamp.equals(stamp)) {
        known = new Loaded(stamp, stored());
        // A disk that failed once may read the next time.
        loaded = known.edition == null ? null : known;
      }
      return known.edition;
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /**
   * For an override. An edition whose token has only ended still stops trucks. One that is damaged,
   * or whose token was revoked, may have anything on the keys of its scope.
   */
  public Finding<Edition> editionOn(Keys key, Roster roster) {
    return Finding.of(() -> {
      MirrorSettings settings = settings();
      if (settings == null || !disk.list().contains(EDITION)) {
        return new Finding.Absent<>();
      }
      Edition edition = edition();
      if (edition != null && !settings.isRevokedIn(roster)) {
        return new Finding.Found<>(edition);
      }
      return settings.parsedScope().covers(key)
          ? new Finding.Unknown<>(
              "this unit's mirror %s. `muster mirror` renews or removes it"
                  .formatted(edition == null ? "is damaged" : "has a token that was revoked"))
          : new Finding.Absent<>();
    });
  }

  /** Asks for the next edition, and checks it. */
  public Fetched fetch(MirrorScope scope, UnitFolder unit, Source hubs) throws IOException {
    if (unit.roster().isExcerpt()) {
      throw new IOException("This unit has yet to get the roster, from a hub or a pouch.");
    }
    Edition held = edition();
    MirrorRequest request = request(scope, unit, held, held != null && held.scope().equals(scope));
    return hubs.fetch(request, patch -> check(request, patch, unit.roster(), held));
  }

  /** The request that goes in a pouch. Null if the unit keeps no mirror. */
  public @Nullable MirrorOrder order(UnitFolder unit) throws IOException {
    MirrorSettings settings = settings();
    if (settings == null) {
      return null;
    }
    String forbidding = settings.forbiddingRenewal(unit.roster(), clock.instant());
    if (forbidding != null) {
      throw new IOException(forbidding + " Give `muster mirror` another with --hub.");
    }
    String text = settings.token() == null ? "" : ApiAccess.read(Path.of(settings.hub())).token();
    ClusterToken token = ClusterToken.parse(text);
    SigningKey secret = token == null ? null : token.secretIn(text);
    if (token == null || secret == null) {
      throw new IOException(
          "That takes a cluster token's file. Give one to `muster mirror` with --hub.");
    }
    // The edition may change before the pouch is back, so the reply is to be whole.
    return MirrorOrder.sign(
        request(settings.parsedScope(), unit, edition(), false),
        token,
        secret,
        unit.key(),
        cluster);
  }

  /**
   * Installs what a pouch has brought. It throws {@link MalformedException} with the reason if that
   * will not do.
   */
  public Edition take(ParcelReply.NewEdition reply, UnitFolder unit) throws IOException {
    MirrorOrder.Filled filled = MirrorOrder.Filled.open(reply, unit.key(), cluster);
    MirrorRequest request = filled.order().request();
    MalformedException.require(
        unit.roster().hasPrefix(request.roster()), "it is of another branch of the roster");
    Fetched next =
        check(
            request,
            filled.patch().toArray(),
            unit.roster().at(request.roster().size()),
            edition());
    MalformedException.require(install(next), "the mirror has changed since it was ordered");
    return next.edition;
  }

  private static MirrorRequest request(
      MirrorScope scope, UnitFolder unit, @Nullable Edition held, boolean asPatch) {
    Hash challenge = Hash.random(new SecureRandom());
    return new MirrorRequest(
        scope,
        unit.self().id(),
        unit.roster().entry(),
        held == null ? challenge : held.marking(challenge),
        held != null && asPatch ? held.held() : null,
        unit.roster().allows(ReleaseLevel.V0_5_1) ? QueryVersion.V4 : QueryVersion.V3);
  }

  /**
   * Throws {@link MalformedException} with the reason, unless the patch gives what may follow
   * {@code held}.
   */
  private Fetched check(MirrorRequest request, byte[] patch, Roster own, @Nullable Edition held) {
    byte[] base =
        held == null || request.held() == null ? new byte[0] : held.proof().reads().toBytes();
    ShortReply.Proved reply =
        Decoder.whole(BytePatch.apply(patch, base, ShortProof.MAX_BYTES), ShortReply.Proved::read);
    Roster roster = reply.rosterAfter(own);
    Fetched next =
        new Fetched(
            Edition.answering(request, reply.proof(), roster), roster, request, patch.length);
    String lack = next.lackOf(held);
    if (lack != null) {
      throw new MalformedException(lack);
    }
    return next;
  }

  /** False if another program has meanwhile changed the scope, or installed a newer edition. */
  public boolean install(Fetched next) throws IOException {
    try (var _ = lock.take()) {
      MirrorSettings settings = settings();
      // A file's stamp is too coarse to rest the order of editions on.
      Edition held = stored();
      // One read that fails must not let any edition in.
      held = held == null ? edition() : held;
      if (settings == null
          || !settings.parsedScope().equals(next.edition.scope())
          || next.lackOf(held) != null) {
        return false;
      }
      List<EarlierEdition> kept =
          held == null ? List.of() : held.keptBeside(next.edition, next.roster);
      Encoder file = new Encoder();
      next.edition.proof().write(file);
      kept.forEach(old -> old.write(file));
      byte[] bytes = file.toByteArray();
      MalformedException.require(
          bytes.length <= ShortProof.MAX_BYTES,
          "it lacks unsaved records of too many earlier ones, whose units must be revoked if lost");
      loaded = null;
      disk.replace(EDITION, bytes);
      loaded = kept.isEmpty() ? new Loaded(disk.stampOf(EDITION), next.edition) : null;
      return true;
    }
  }

  /** A bad sector is damage like any other, which only a new file mends. */
  private @Nullable Edition stored() {
    try {
      Decoder file = new Decoder(read(EDITION));
      ShortProof newest = ShortProof.read(file);
      List<EarlierEdition> kept = new ArrayList<>();
      while (file.remaining() > 0) {
        kept.add(EarlierEdition.read(file, cluster));
      }
      return new Edition(newest, cluster, kept);
    } catch (IOException | MalformedException _) {
      return null;
    }
  }

  private byte[] read(String name) throws IOException {
    try (DiskFile file = disk.openToRead(name)) {
      return file.read(0, (int) Math.min(file.size(), ShortProof.MAX_BYTES));
    }
  }
}
