package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import muster.api.ClusterToken;
import muster.api.PrivateJson;
import muster.api.TokenGrant;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Passphrase;
import muster.client.input.NewFile;
import muster.client.read.ApiAccess;
import muster.client.read.ClusterHubs;
import muster.hub.api.Grant;
import muster.hub.api.Kinds;
import muster.hub.api.Role;
import muster.io.disk.BadFolderException;
import muster.io.disk.BoundedFile;
import muster.io.disk.FolderDisk;
import muster.io.folder.NodeFolder;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** The cluster tokens that one copy of the authority's folder has signed. It keeps no secrets. */
public final class IssuedTokens {
  private final Path authority;
  private final Roster roster;
  private final Path folder;

  private IssuedTokens(Path authority, Roster roster) {
    this.authority = authority;
    this.roster = roster;
    this.folder = authority.resolve("tokens");
  }

  /** Null unless that is the authority's folder. */
  public static @Nullable IssuedTokens in(Path path) throws IOException {
    try {
      return Authority.isAt(path) ? new IssuedTokens(path, NodeFolder.rosterIn(path)) : null;
    } catch (BadFolderException _) {
      return null;
    }
  }

  /** Those of that name that are not revoked. */
  public List<TokenGrant> named(String name) throws IOException {
    return all().stream().filter(grant -> grant.name().equals(name) && !isRevoked(grant)).toList();
  }

  /** It passes over a damaged note, which must not hold up a change of keys. */
  List<Grant> inForce() throws IOException {
    List<Grant> grants = new ArrayList<>();
    for (Path file : notes()) {
      ClusterToken token = tokenIn(file);
      if (token != null && !isRevoked(token.grant())) {
        grants.add(Grant.of(token.grant()));
      }
    }
    grants.removeIf(grant -> grant.expiredAt(Instant.now()));
    return grants;
  }

  private List<Path> notes() throws IOException {
    List<String> names = Files.isDirectory(folder) ? FolderDisk.at(folder).list() : List.of();
    return names.stream()
        .filter(name -> TokenGrant.idIn(name) != null)
        .map(folder::resolve)
        .toList();
  }

  private @Nullable ClusterToken tokenIn(Path note) throws IOException {
    ClusterToken token =
        ClusterToken.parse(new String(BoundedFile.read(note, BoundedFile.SMALL_BYTES), UTF_8));
    return token != null && token.isSignedFor(roster) ? token : null;
  }

  List<TokenGrant> all() throws IOException {
    List<TokenGrant> grants = new ArrayList<>();
    for (Path file : notes()) {
      ClusterToken token = tokenIn(file);
      if (token == null) {
        throw CommandFailure.failed(
            file + " is damaged.",
            "Restore or delete it. The token still works, and `muster roster revoke-token` takes the file's name.");
      }
      grants.add(token.grant());
    }
    return grants;
  }

  boolean isRevoked(TokenGrant grant) {
    return grant.isRevokedIn(roster);
  }

  /** Returns the holder's copy, and writes it to {@code file} if there is one. */
  String add(Grant wanted, @Nullable String home, @Nullable Path file, Passphrase passphrase)
      throws IOException {
    ClusterHubs hubs = ClusterHubs.of(roster);
    if (home != null && hubs.hubs().stream().noneMatch(hub -> hub.name().equals(home))) {
      throw CommandFailure.badInput(
          "No hub in service is named " + home + ".", "`muster roster show` lists them.");
    }
    if (wanted.role() == Role.COURIER && !roster.allows(ReleaseLevel.V0_5)) {
      throw CommandFailure.badInput(
          "A courier's cluster token needs the roster at level 0.5.",
          "Turn that on with `muster roster set --release`.");
    }
    SigningKey secret = SigningKey.generate(new SecureRandom());
    var grant =
        new TokenGrant(
            wanted.name(),
            secret.verifyingKey(),
            roster.revokedTokens().generationFor(wanted.name()),
            TokenGrant.Use.valueOf(wanted.role().name()),
            wanted.kinds() instanceof Kinds.Only(List<String> names) ? names : null,
            wanted.expires());
    ClusterToken token = ClusterToken.sign(grant, roster.cluster(), passphrase.open(authority));
    String text = token.textWith(secret);
    if (text.length() > ClusterToken.MAX_LENGTH) {
      throw CommandFailure.badInput(
          "Those kinds do not fit in a cluster token.", "Name fewer, or use --all-kinds.");
    }
    // The note comes first, so that no token gets out that cannot be revoked by its name.
    FolderDisk.at(folder);
    Path noted = folder.resolve(grant.fullName());
    NewFile.write(noted, token.text().getBytes(UTF_8));
    try {
      if (file != null) {
        PrivateJson.replace(NewFile.behindLink(file), new ApiAccess("", text, null, home, hubs));
      }
    } catch (IOException e) {
      Files.delete(noted);
      throw e;
    }
    return text;
  }
}
