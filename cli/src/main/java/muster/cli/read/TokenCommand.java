package muster.cli.read;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import muster.cli.CommandFailure;
import muster.cli.Exit;
import muster.cli.Output;
import muster.client.read.ApiAccess;
import muster.hub.HubFolder;
import muster.hub.api.Grant;
import muster.hub.api.Kinds;
import muster.hub.api.PrivateJson;
import muster.hub.api.Tokens;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster token}. It changes the hub's folder, and a running hub follows at once. */
@Command(name = "token", description = "Grant, list or withdraw access to a hub's API.")
public final class TokenCommand {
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
      @Nullable String token,
      @Nullable String file) {

    static Described of(Grant grant, @Nullable String token, @Nullable Path file) {
      return new Described(
          grant.name(),
          grant.role().word(),
          grant.kinds() instanceof Kinds.All,
          grant.kinds() instanceof Kinds.Only(List<String> names) ? names : List.of(),
          grant.expires() == null ? null : grant.expires().toString(),
          grant.expiredAt(Instant.now()),
          token,
          file == null ? null : file.toString());
    }
  }

  @Command(name = "add", description = "Make a token. It is shown only this once.")
  int add(
      @Parameters(paramLabel = "HUBDIR", description = "The hub's folder.") Path folder,
      @Option(names = "--name", required = true, paramLabel = "N", description = "Whose it is.")
          String name,
      @Mixin GrantOptions options,
      @Option(
              names = {"-o", "--output"},
              paramLabel = "FILE",
              description = "Write a file like api.json, to use as HUB, and print no token.")
          @Nullable Path file,
      @Mixin Output output)
      throws IOException {
    Tokens tokens = tokensOf(folder, name);
    Grant grant = options.grantTo(name);
    if (name.equals(Tokens.OWN) || tokens.names().contains(name)) {
      throw CommandFailure.badInput(
          "The name " + name + " is taken.", "Choose another, or revoke that token first.");
    }
    if (file == null) {
      String token = tokens.add(grant);
      output.result(Described.of(grant, token, null), token);
    } else {
      addToFile(tokens, grant, ApiAccess.read(folder), file);
      output.result(Described.of(grant, null, file), "Wrote " + file + ". " + text(grant));
    }
    if (grant.kinds().equals(Kinds.NONE)) {
      output.progress(
          "This token reads status, metrics and proofs, and no records. For records, give --kind or --all-kinds.");
    }
    return Exit.DONE;
  }

  /** A token that reached no file would only hold its name. */
  private static void addToFile(Tokens tokens, Grant grant, ApiAccess own, Path file)
      throws IOException {
    String token = tokens.add(grant);
    try {
      PrivateJson.replace(file, new ApiAccess(own.url(), token, own.certificate()));
    } catch (IOException e) {
      tokens.revoke(grant.name());
      throw e;
    }
  }

  @Command(name = "list", description = "Show each token's name, role, kinds and expiry.")
  int list(
      @Parameters(paramLabel = "HUBDIR", description = "The hub's folder.") Path folder,
      @Mixin Output output)
      throws IOException {
    HubFolder.open(folder);
    Tokens tokens = new Tokens(folder);
    for (String name : tokens.names()) {
      Grant grant = tokens.named(name);
      if (grant == null) {
        output.result(
            new Described(name, "damaged", false, List.of(), null, false, null, null),
            name + ": its file cannot be read, so it allows nothing. Revoke it and add it again.");
      } else {
        output.result(Described.of(grant, null, null), text(grant));
      }
    }
    return Exit.DONE;
  }

  private static String text(Grant grant) {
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
      @Parameters(paramLabel = "HUBDIR", description = "The hub's folder.") Path folder,
      @Option(names = "--name", required = true, paramLabel = "N", description = "Whose it is.")
          String name,
      @Option(names = "--role", paramLabel = "ROLE", description = "Ignored: a name has one token.")
          @Nullable String unusedRole,
      @Mixin Output output)
      throws IOException {
    Tokens tokens = tokensOf(folder, name);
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

  private static Tokens tokensOf(Path folder, String name) throws IOException {
    HubFolder.open(folder);
    if (!Tokens.isName(name)) {
      throw CommandFailure.badInput(
          "That name will not do.",
          "Use a letter or digit, then up to 63 letters, digits, - or _.");
    }
    return new Tokens(folder);
  }
}
