package muster.hub.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import muster.api.ApiJson;
import muster.api.PrivateJson;
import muster.api.TokenGrant;
import muster.client.read.ApiException;
import muster.io.disk.FolderDisk;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * A hub's API tokens. A token is {@code NAME.SECRET}, and {@code tokens/NAME} holds what it allows
 * and its hash. That file is read on each request, so adding and revoking take effect at once, with
 * no word to the running hub. A token with a third part is for {@link ClusterTokens} to judge.
 */
public final class Tokens {
  /** The name of the token in the hub's own {@code api.json}. */
  public static final String OWN = "hub";

  /** A release that knows no kinds refuses this version, and so cannot widen a token. */
  private static final int VERSION = 2;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,63}");

  /** A token's file. Version 1 has only a role and a hash, and reads every kind. */
  private record TokenFile(
      int version,
      String role,
      String sha256,
      boolean allKinds,
      @Nullable List<String> kinds,
      @JsonProperty("expires_ms") @Nullable Long expiresMillis) {

    static TokenFile of(Grant grant, String sha256) {
      return new TokenFile(
          VERSION,
          grant.role().word(),
          sha256,
          grant.kinds() instanceof Kinds.All,
          grant.kinds() instanceof Kinds.Only(List<String> names) ? names : null,
          grant.expires() == null ? null : grant.expires().toEpochMilli());
    }

    @Nullable Grant grant(String name) {
      Role granted = Role.granted(role);
      List<String> named = Objects.requireNonNullElse(kinds, List.of());
      if (granted == null
          || version < 1
          || version > VERSION
          || named.stream().anyMatch(Objects::isNull)) {
        return null;
      }
      return new Grant(
          name,
          granted,
          version == 1 || allKinds ? Kinds.ALL : Kinds.only(named),
          expiresMillis == null ? null : Instant.ofEpochMilli(expiresMillis));
    }
  }

  private final Path folder;
  private final InstantSource clock;
  private final @Nullable ClusterTokens cluster;

  /** By the file's content. Parsing it was a tenth of a small query's work. */
  private final BoundedCache<Bytes, TokenFile> parsed =
      new BoundedCache<>(ApiServer.MAX_CONNECTIONS);

  public Tokens(Path hubFolder) {
    this(hubFolder, InstantSource.system());
  }

  Tokens(Path hubFolder, InstantSource clock) {
    this(hubFolder, clock, null);
  }

  Tokens(Path hubFolder, InstantSource clock, @Nullable ClusterTokens cluster) {
    this.cluster = cluster;
    this.folder = hubFolder.resolve("tokens");
    this.clock = clock;
  }

  public static boolean isName(String name) {
    return NAME.matcher(name).matches();
  }

  public List<String> names() throws IOException {
    return Files.isDirectory(folder)
        ? FolderDisk.at(folder).list().stream().filter(Tokens::isName).toList()
        : List.of();
  }

  /** What the token of this name allows, expired or not. Null if its file is absent or damaged. */
  public @Nullable Grant named(String name) {
    try {
      TokenFile file = read(name);
      return file == null ? null : file.grant(name);
    } catch (ApiException _) {
      return null;
    }
  }

  /** Makes a token, in place of any of that name. It cannot be read back later. */
  public String add(Grant grant) throws IOException {
    String token = grant.name() + "." + Hash.random(new SecureRandom()).hex();
    PrivateJson.replace(fileOf(grant.name()), TokenFile.of(grant, digest(token)));
    try {
      PrivateJson.replace(stampOf(grant.name()), changeTimeOf(grant.name()));
    } catch (IOException _) {
      // The token works without it, until a restore.
    }
    return token;
  }

  /** A token for every kind that does not expire. */
  String add(String name, Role role) throws IOException {
    return add(new Grant(name, role, Kinds.ALL, null));
  }

  /** Returns whether there was such a token. */
  public boolean revoke(String name) throws IOException {
    try {
      Files.delete(fileOf(name));
    } catch (NoSuchFileException _) {
      return false;
    }
    Files.deleteIfExists(stampOf(name));
    FolderDisk.at(folder).syncFolder();
    return true;
  }

  /**
   * Revokes each token that may be from an old copy, which knows of no later revocation.
   *
   * @param maybeSnapshot whether the folder may have been rolled back with no file copied
   */
  public List<String> revokeRestored(boolean maybeSnapshot) throws IOException {
    List<String> revoked = new ArrayList<>();
    for (String name : names()) {
      if ((maybeSnapshot || !isOriginal(name)) && revoke(name)) {
        revoked.add(name);
      }
    }
    return revoked;
  }

  /** Refuses a cluster token at this hub alone, for when the authority is out of reach. */
  public void block(long id) throws IOException {
    PrivateJson.replace(blockOf(id), "blocked");
    // The file may be from an earlier try, whose sync failed.
    FolderDisk.at(folder).syncFolder();
  }

  /** The token in {@code api.json} while it is good, so that copies outlive a restart. */
  String own(@Nullable String last) throws IOException {
    try {
      if (last != null && grantOf(last).role() == Role.ADMIN) {
        return last;
      }
    } catch (ApiException _) {
      // A bad sector must not keep the hub down.
    }
    return add(OWN, Role.ADMIN);
  }

  /**
   * {@link Grant#NOTHING} if the token is not good now.
   *
   * @throws ApiException if that cannot be told, so that a reader tries again
   */
  Grant grantOf(String token) throws ApiException {
    if (token.indexOf('.') != token.lastIndexOf('.')) {
      TokenGrant signed = cluster == null ? null : cluster.grantOf(token);
      return unlessExpired(
          signed == null || Files.exists(blockOf(signed.id())) ? null : Grant.of(signed));
    }
    String name = token.substring(0, Math.max(0, token.indexOf('.')));
    TokenFile file = isName(name) ? read(name) : null;
    if (file == null
        || !MessageDigest.isEqual(
            digest(token).getBytes(UTF_8), String.valueOf(file.sha256).getBytes(UTF_8))) {
      return Grant.NOTHING;
    }
    return unlessExpired(file.grant(name));
  }

  private Grant unlessExpired(@Nullable Grant grant) {
    return grant == null || grant.expiredAt(clock.instant()) ? Grant.NOTHING : grant;
  }

  private @Nullable TokenFile read(String name) throws ApiException {
    try {
      byte[] text = Files.readAllBytes(fileOf(name));
      TokenFile file = parsed.get(Bytes.of(text));
      if (file == null && (file = ApiJson.MAPPER.readValue(text, TokenFile.class)) != null) {
        parsed.put(Bytes.of(text), file);
      }
      return file;
    } catch (NoSuchFileException | JsonProcessingException | CharConversionException _) {
      return null;
    } catch (IOException _) {
      throw new ApiException(
          503, "This hub cannot read that token's file just now. Try again, or ask another hub.");
    }
  }

  private boolean isOriginal(String name) {
    try {
      String noted = ApiJson.MAPPER.readValue(stampOf(name).toFile(), String.class);
      return changeTimeOf(name).equals(noted);
    } catch (IOException _) {
      return false;
    }
  }

  /** That of the file's inode, which no copying tool can set. */
  private String changeTimeOf(String name) throws IOException {
    return Files.getAttribute(fileOf(name), "unix:ctime").toString();
  }

  private Path stampOf(String name) {
    return folder.resolve("." + name + ".made");
  }

  private Path blockOf(long id) {
    return folder.resolve("@" + HexFormat.of().toHexDigits(id));
  }

  private Path fileOf(String name) {
    if (!isName(name)) {
      throw new IllegalArgumentException("not a token's name: " + name);
    }
    return folder.resolve(name);
  }

  private static String digest(String token) {
    return Hash.of(token.getBytes(UTF_8)).hex();
  }
}
