package muster.depot.phone;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import muster.api.ApiJson;
import muster.api.PrivateJson;
import muster.client.unit.GrantCheck;
import muster.io.disk.FolderDisk;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * The phones that a unit lets in. Each has a file, read at each request, with a password's hash.
 */
public final class Devices {
  public static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._-]{0,63}");
  static final String NOT_ADMITTED =
      "The username or password is wrong, or this phone has been revoked.";

  private static final String SUFFIX = ".json";
  private static final int PASSWORD_DIGITS = 24;

  private record Device(@Nullable String passwordSha256) {}

  /** A name and a password that a request gave. */
  public record Login(String name, String passwordSha256) {}

  private final Path folder;

  public Devices(Path unit) {
    folder = unit.resolve(Gateway.FOLDER, "devices");
  }

  /** It is random, so its hash needs no salt. */
  public static String newPassword() {
    return Hash.random(new SecureRandom()).hex().substring(0, PASSWORD_DIGITS);
  }

  public void add(String name, String password) throws IOException {
    PrivateJson.replace(folder.resolve(name + SUFFIX), new Device(hashOf(password)));
    stamp(name);
  }

  /**
   * Whether a phone's file is only a copy of the one that was last stamped, as after a restore with
   * {@code cp} or {@code tar}. That phone may have been revoked since the copy was made.
   */
  boolean hasCopiedFile() throws IOException {
    for (String name : names()) {
      Path noted = stampFileOf(name);
      if (Files.exists(noted) && !Files.readString(noted, ISO_8859_1).contains(stampOf(name))) {
        return true;
      }
    }
    return false;
  }

  void stampAll() throws IOException {
    for (String name : names()) {
      stamp(name);
    }
  }

  private void stamp(String name) throws IOException {
    PrivateJson.replace(stampFileOf(name), stampOf(name));
  }

  private String stampOf(String name) throws IOException {
    return FolderDisk.at(folder).stampOf(name + SUFFIX).hex();
  }

  /** A backup skips it, and has a mark of its own. */
  private Path stampFileOf(String name) {
    return folder.resolve("." + name + ".stamp");
  }

  public void revoke(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name + SUFFIX));
    Files.deleteIfExists(stampFileOf(name));
    FolderDisk.at(folder).syncFolder();
  }

  /** The record that ends a phone's present password in any copy of the unit's folder. */
  public FieldRecord revocationOf(String name, long nowMillis) throws IOException {
    return FieldRecord.of(
        GrantCheck.PHONE_REVOCATION,
        name,
        Op.LOG,
        nowMillis,
        revocationId(name),
        List.of(),
        "null".getBytes(UTF_8),
        new byte[0]);
  }

  /** Takes a record of the unit's log, and obeys it if it is such a revocation. */
  void follow(FieldRecord record) throws IOException {
    if (record.kind().equals(GrantCheck.PHONE_REVOCATION) && NAME.matcher(record.key()).matches()) {
      try {
        if (record.requestId().equals(revocationId(record.key()))) {
          revoke(record.key());
        }
      } catch (NoSuchFileException _) {
        // This folder knows of it.
      }
    }
  }

  private String revocationId(String name) throws IOException {
    return "revoked/" + Hash.of(Files.readAllBytes(folder.resolve(name + SUFFIX))).hex();
  }

  public List<String> names() throws IOException {
    return FolderDisk.at(folder).list().stream()
        .filter(file -> file.endsWith(SUFFIX))
        .map(file -> file.substring(0, file.length() - SUFFIX.length()))
        .sorted()
        .toList();
  }

  /** The phone whose name and password the request has, by HTTP Basic, or null. */
  @Nullable Login senderOf(HttpRequest request) {
    String[] header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "").split(" +", 2);
    if (header.length < 2 || !header[0].equalsIgnoreCase("Basic")) {
      return null;
    }
    try {
      String[] given = new String(Base64.getDecoder().decode(header[1]), UTF_8).split(":", 2);
      if (given.length < 2 || !NAME.matcher(given[0]).matches()) {
        return null;
      }
      Login login = new Login(given[0], hashOf(given[1]));
      return admits(login) ? login : null;
    } catch (IllegalArgumentException notBase64) {
      return null;
    }
  }

  void require(Login login) {
    if (!admits(login)) {
      throw new PhoneRefusal(401, NOT_ADMITTED);
    }
  }

  /** Whether that is a phone's password at this moment. */
  boolean admits(Login login) {
    try {
      Device known =
          ApiJson.MAPPER.readValue(folder.resolve(login.name + SUFFIX).toFile(), Device.class);
      return new Device(login.passwordSha256).equals(known);
    } catch (IOException unknown) {
      return false;
    }
  }

  private static String hashOf(String password) {
    return Hash.of(password.getBytes(UTF_8)).hex();
  }
}
