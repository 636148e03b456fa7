package muster.cli.read;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import muster.api.Words;
import muster.api.mirror.MirrorScope;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.SystemService;
import muster.cli.source.Hubs;
import muster.cli.write.Submitter;
import muster.client.read.ApiException;
import muster.client.read.HubClient;
import muster.client.unit.UnitFolder;
import muster.depot.mirror.Edition;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorRenewer;
import muster.depot.mirror.MirrorSettings;
import muster.io.folder.NodeFolder;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.MalformedException;
import muster.proof.log.Run;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster mirror}. */
@Command(
    name = "mirror",
    description = {
      "Keep signed answers at a unit, for `muster query UNITDIR` when there is no link.",
      "With no options, renew them now. `muster unit` renews them by itself."
    })
public final class MirrorCommand implements Callable<Integer> {
  private static final Duration DEFAULT_EVERY = Duration.ofMinutes(1);
  private static final Duration LINK_WAIT = Duration.ofSeconds(30);

  @Parameters(paramLabel = "UNITDIR", description = "The unit's folder.")
  private Path folder;

  @Option(names = "--hub", paramLabel = "HUB", description = Hubs.DESCRIPTION)
  private @Nullable Path hub;

  @Option(
      names = "--scope",
      paramLabel = "KIND[:PREFIX]",
      description =
          "What to keep, such as road or supply:depot-a/. Repeat it. It replaces the scope before.")
  private List<String> scopes = new ArrayList<>();

  @Option(
      names = "--every",
      paramLabel = "D",
      description = "How often a running unit renews it (default: 1m).")
  private @Nullable Duration every;

  @Option(names = "--remove", description = "Delete the mirror, and stop renewing it.")
  private boolean remove;

  @Mixin private Output output;

  private record Kept(
      String unit,
      List<String> scope,
      int keys,
      String completeAsOf,
      List<String> signedBy,
      int receivedBytes) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    UnitFolder unit = UnitFolder.read(folder);
    Mirror mirror = Mirror.of(unit);
    if (remove) {
      if (hub != null || every != null || !scopes.isEmpty()) {
        throw CommandFailure.badInput("--remove goes alone.", "");
      }
      mirror.remove();
      output.result(Map.of("removed", true), unit.self().name() + " keeps no mirror now.");
      return Exit.DONE;
    }
    MirrorSettings settings = settings(hub != null && !scopes.isEmpty() ? null : mirror.settings());
    SystemService.requireUsableBy(folder, Path.of(settings.hub()));
    String forbidding = settings.forbiddingRenewal(unit.roster(), Instant.now());
    if (forbidding != null) {
      throw CommandFailure.badInput(forbidding, "Give --hub another token, or narrow --scope.");
    }
    Mirror.Fetched fetched;
    List<Run> newer = List.of();
    try {
      HubClient client = Hubs.open(Path.of(settings.hub()), unit.siteHub());
      fetched = mirror.fetch(settings.parsedScope(), unit, client::mirror);
      if (fetched.roster().entry().size() > fetched.request().roster().size()) {
        newer = client.roster().stream().map(SignedRoster::whole).toList();
      }
    } catch (IOException | MalformedException e) {
      if (e instanceof ApiException refusal
          && refusal.httpStatus() == HttpURLConnection.HTTP_UNAUTHORIZED
          && settings.token() != null) {
        // That is one hub's word. Only the unit's own link can bring the signed revocation.
        try (Submitter submitter = new Submitter(folder, null, output::progress)) {
          submitter.settle(LINK_WAIT);
        }
      }
      throw notRenewed(e, mirror, settings);
    }
    mirror.configure(settings);
    Edition held = mirror.install(fetched) ? fetched.edition() : mirror.edition();
    if (held == null || !held.scope().equals(settings.parsedScope())) {
      throw CommandFailure.failed(
          "Another program has just changed the mirror.", "Run this again.");
    }
    if (!newer.isEmpty()) {
      // This may be the unit's only link for days, and a kind may have been protected.
      try (Submitter submitter = Submitter.offline(folder, output::progress)) {
        submitter.takeRoster(newer);
      }
    }
    Kept kept =
        new Kept(
            unit.self().name(),
            settings.scope(),
            held.keys(),
            Words.second(held.asOfMillis()),
            held.signers(),
            fetched.patchBytes());
    output.result(
        kept,
        "%s mirrors %s: %s, with everything saved before %s, as %s signed. That took %s."
            .formatted(
                kept.unit,
                String.join(", ", kept.scope),
                Words.count(kept.keys, "key"),
                kept.completeAsOf,
                Words.some(kept.signedBy),
                Words.count(kept.receivedBytes, "byte")));
    return Exit.DONE;
  }

  private MirrorSettings settings(@Nullable MirrorSettings old) throws IOException {
    Path from = hub != null || old == null ? hub : Path.of(old.hub());
    List<String> scope = !scopes.isEmpty() || old == null ? scopes : old.scope();
    if (from == null || scope.isEmpty()) {
      throw CommandFailure.badInput(folder + " keeps no mirror yet.", "Give --hub and --scope.");
    }
    Duration gap =
        every != null ? every : old == null ? DEFAULT_EVERY : Duration.ofMillis(old.everyMillis());
    if (gap.toSeconds() < 1) {
      throw CommandFailure.badInput("--every is too short.", "Give 1s or more.");
    }
    if (!NodeFolder.hasKey(from)) {
      var _ = Hubs.open(from);
    }
    try {
      return MirrorSettings.of(from, MirrorScope.parse(scope), gap);
    } catch (IllegalArgumentException e) {
      throw CommandFailure.badInput("Bad --scope: " + e.getMessage() + ".", "");
    }
  }

  /** The settings are kept unless a hub refused them, since a link or a pouch may come later. */
  private static CommandFailure notRenewed(Exception cause, Mirror mirror, MirrorSettings settings)
      throws IOException {
    String why =
        cause instanceof MalformedException bad
            ? MirrorRenewer.refusalOf(bad)
            : String.valueOf(cause.getMessage());
    if (cause instanceof ApiException refusal
        && refusal.httpStatus() < HttpURLConnection.HTTP_INTERNAL_ERROR) {
      return refusal.httpStatus() == HttpURLConnection.HTTP_BAD_REQUEST
          ? CommandFailure.badInput(why, "")
          : CommandFailure.failed(why, "");
    }
    mirror.configure(settings);
    return new CommandFailure(
        Exit.NOT_YET,
        "The mirror was not renewed. " + why,
        "It keeps any answers that it had. `muster unit` goes on trying, and a pouch brings new ones too.");
  }
}
