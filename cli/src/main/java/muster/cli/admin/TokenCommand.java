package muster.cli.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import muster.api.PrivateJson;
import muster.api.TokenGrant;
import muster.cli.read.GrantOptions;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.Passphrase;
import muster.cli.source.Replaceable;
import muster.client.input.NewFile;
import muster.client.read.ApiAccess;
import muster.hub.HubFolder;
import muster.hub.api.Grant;
import muster.hub.api.Kinds;
import muster.hub.api.Role;
import muster.hub.api.Tokens;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code muster token}. It changes a hub's folder, which a running hub follows at once, or the
 * authority's.
 */
@Command(name = "token", description = "Grant, list or withdraw access to one hub or to all.")
public final class TokenCommand {
  private static final String FOLDER =
      "A hub's folder for its own tokens, or the authority's for those that every hub accepts.";

  /**
   * A token as {@code add} and {@code list} print it.
   *
   * @param role {@code damaged} if the token's file cannot be read, so that it allows nothing
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Described(
      String name,
      String role,
      boolean allKinds,
      List<String> kinds,
      @Nullable String expires,
      boolean expired,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean revoked,
      @Nullable String token,
      @Nullable String file) {

    static Described of(Grant grant, boolean revoked, @Nullable String token, @Nullable Path file) {
      return new Described(
          grant.name(),
          grant.role().word(),
          grant.kinds() instanceof Kinds.All,
          grant.kinds() instanceof Kinds.Only(List<String> names) ? names : List.of(),
          grant.expires() == null ? null : grant.expires().toString(),
          grant.expiredAt(Instant.now()),
          revoked,
          token,
          file == null ? null : file.toString());
    }
  }

  @Command(name = "add", description = "Make a token. It is shown only this once.")
  int add(
      @Parameters(paramLabel = "DIR", description = FOLDER) Path folder,
      @Option(names = "--name", required = true, paramLabel = "N", description = "Whose it is.")
          String name,
      @Mixin GrantOptions options,
      @Option(
              names = {"-o", "--output"},
              paramLabel = "FILE",
              description = "Write a file like api.json, to use as HUB, and print no token.")
          @Nullable Path file,
      @Option(
              names = "--home",
              paramLabel = "HUB",
              description = "In a cluster token's file: the name of the hub to ask first.")
          @Nullable String home,
      @Mixin Passphrase passphrase,
      @Mixin Output output)
      throws IOException {
    requireName(name);
    Replaceable.TOKEN.require(file);
    IssuedTokens issued = IssuedTokens.in(folder);
    Grant grant = options.grantTo(name, issued != null);
    if (home != null && (issued == null || file == null)) {
      throw CommandFailure.badInput("--home goes with the authority's folder and -o.", "");
    }
    String token =
        issued == null
            ? addForOne(folder, grant, file)
            : addForAll(issued, grant, home, file, passphrase);
    if (file == null) {
      output.result(Described.of(grant, false, token, null), token);
      if (grant.expires() != null) {
        output.progress(text(grant));
      }
    } else {
      output.result(Described.of(grant, false, null, file), "Wrote " + file + ". " + text(grant));
    }
    if (grant.role() == Role.READ && grant.kinds().equals(Kinds.NONE)) {
      output.progress(
          "This token reads status, metrics and proofs, and no records. For records, give --kind or --all-kinds.");
    }
    return Exit.DONE;
  }

  private static String addForAll(
      IssuedTokens issued,
      Grant grant,
      @Nullable String home,
      @Nullable Path file,
      Passphrase passphrase)
      throws IOException {
    if (grant.role() == Role.ADMIN) {
      throw CommandFailure.badInput(
          "The role admin changes one hub, so it is for a hub's own tokens.",
          "Name that hub's folder, or choose the role audit.");
    }
    requireFree(grant.name(), !issued.named(grant.name()).isEmpty());
    return issued.add(grant, home, file, passphrase);
  }

  private static String addForOne(Path hub, Grant grant, @Nullable Path file) throws IOException {
    Tokens tokens = tokensOf(hub);
    requireFree(
        grant.name(), grant.name().equals(Tokens.OWN) || tokens.names().contains(grant.name()));
    return file == null ? tokens.add(grant) : addToFile(tokens, grant, ApiAccess.read(hub), file);
  }

  /** A token that reached no file would only hold its name. */
  private static String addToFile(Tokens tokens, Grant grant, ApiAccess own, Path file)
      throws IOException {
    String token = tokens.add(grant);
    try {
      PrivateJson.replace(
          NewFile.behindLink(file), new ApiAccess(own.url(), token, own.certificate()));
    } catch (IOException e) {
      tokens.revoke(grant.name());
      throw e;
    }
    return token;
  }

  @Command(name = "list", description = "Show each token's name, role, kinds and expiry.")
  int list(@Parameters(paramLabel = "DIR", description = FOLDER) Path folder, @Mixin Output output)
      throws IOException {
    IssuedTokens issued = IssuedTokens.in(folder);
    if (issued != null) {
      for (TokenGrant signed : issued.all()) {
        Grant grant = Grant.of(signed);
        boolean revoked = issued.isRevoked(signed);
        output.result(
            Described.of(grant, revoked, null, null), text(grant) + (revoked ? "; REVOKED" : ""));
      }
      return Exit.DONE;
    }
    Tokens tokens = tokensOf(folder);
    for (String name : tokens.names()) {
      Grant grant = tokens.named(name);
      if (grant == null) {
        output.result(
            new Described(name, "damaged", false, List.of(), null, false, false, null, null),
            name + ": its file cannot be read, so it allows nothing. Revoke it and add it again.");
      } else {
        output.result(Described.of(grant, false, null, null), text(grant));
      }
    }
    return Exit.DONE;
  }

  static String text(Grant grant) {
    Instant expires = grant.expires();
    String end =
        expires == null
            ? "does not expire"
            : (grant.expiredAt(Instant.now()) ? "EXPIRED " : "expires ")
                + expires.truncatedTo(ChronoUnit.SECONDS);
    return "%s: role %s; %s; %s"
        .formatted(grant.name(), grant.role().word(), grant.kinds().text(), end);
  }

  @Command(name = "revoke", description = "Withdraw a token, from the next request on.")
  int revoke(
      @Parameters(paramLabel = "DIR", description = FOLDER) Path folder,
      @Option(names = "--name", required = true, paramLabel = "N", description = "Whose it is.")
          String name,
      @Option(names = "--role", paramLabel = "ROLE", description = "Ignored: a name has one token.")
          @Nullable String unusedRole,
      @Mixin Output output)
      throws IOException {
    if (IssuedTokens.in(folder) != null) {
      throw CommandFailure.badInput(
          "Hubs learn of a revocation from the roster, so nothing was revoked.",
          "Run `muster roster revoke-token %s %s -o CHANGE`, and submit that."
              .formatted(folder, name));
    }
    Tokens tokens = tokensOf(folder);
    Long id = TokenGrant.idIn(name);
    if (id != null) {
      tokens.block(id);
      output.result(
          Map.of("name", name, "revoked", true),
          "Revoked " + name + " at this hub ONLY. `muster roster revoke-token` revokes it at all.");
      return Exit.DONE;
    }
    requireName(name);
    if (!tokens.revoke(name)) {
      List<String> names = tokens.names();
      throw CommandFailure.badInput(
          "No token is named " + name + ".",
          names.isEmpty() ? "This hub has none." : "This hub has: " + String.join(", ", names));
    }
    output.result(
        Map.of("name", name, "revoked", true),
        "Revoked "
            + name
            + (name.equals(Tokens.OWN) ? ". Restart the hub for a new api.json." : "."));
    return Exit.DONE;
  }

  private static Tokens tokensOf(Path folder) throws IOException {
    HubFolder.open(folder);
    return new Tokens(folder);
  }

  private static void requireFree(String name, boolean taken) {
    if (taken) {
      throw CommandFailure.badInput(
          "The name " + name + " is taken.", "Choose another, or revoke that token first.");
    }
  }

  private static void requireName(String name) {
    if (!Tokens.isName(name)) {
      throw CommandFailure.badInput(
          "That name will not do.",
          "Use a letter or digit, then up to 63 letters, digits, - or _.");
    }
  }
}
