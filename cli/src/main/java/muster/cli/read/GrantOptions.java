package muster.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.hub.api.Grant;
import muster.hub.api.Kinds;
import muster.hub.api.Role;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what a new token allows. */
public final class GrantOptions {
  private static final Duration CLUSTER_TOKEN_LIFE = Duration.ofDays(90);

  private static final String ROLES =
      "courier (delivers pouches, and reads nothing), read (status, proofs, and queries of its kinds), audit (also raw records, of every kind) or"
          + " admin (everything).";

  @Option(names = "--role", defaultValue = "read", paramLabel = "ROLE", description = ROLES)
  private String roleWord;

  @Option(
      names = "--kind",
      paramLabel = "K",
      description = "A kind that it may read. Repeat for more.")
  private List<String> kinds = new ArrayList<>();

  @Option(names = "--all-kinds", description = "It may read every kind, now and later.")
  private boolean allKinds;

  @Option(
      names = "--expires",
      paramLabel = "D",
      description = "It stops working after D, such as 30d (default for a cluster token: 90d).")
  private @Nullable Duration given;

  /** Nothing but its expiry stops a cluster token at a hub that is cut off. */
  public Grant grantTo(String name, boolean atEveryHub) {
    Duration life = given == null && atEveryHub ? CLUSTER_TOKEN_LIFE : given;
    Role role = Role.granted(roleWord);
    if (role == null) {
      throw CommandFailure.badInput("There is no role " + roleWord + ".", "Choose " + ROLES);
    }
    if (life != null && life.isZero()) {
      throw CommandFailure.badInput(
          "That token would never work.", "Give --expires a time such as 30d.");
    }
    if (role == Role.COURIER && (allKinds || !kinds.isEmpty())) {
      throw CommandFailure.badInput(
          "A courier reads no kind.", "Leave out --kind and --all-kinds.");
    }
    boolean everyKind = allKinds || role == Role.AUDIT || role == Role.ADMIN;
    if (everyKind && !kinds.isEmpty()) {
      throw CommandFailure.badInput(
          "--all-kinds, and the roles audit and admin, read every kind, so --kind cannot limit them.",
          "Use --kind with the role read alone.");
    }
    kinds.forEach(GrantOptions::requireGrantable);
    return new Grant(
        name,
        role,
        everyKind ? Kinds.ALL : Kinds.only(kinds),
        life == null ? null : Instant.now().plus(life).truncatedTo(ChronoUnit.MILLIS));
  }

  private static void requireGrantable(String kind) {
    if (kind.isEmpty() || kind.getBytes(UTF_8).length > FieldRecord.MAX_KIND_BYTES) {
      throw CommandFailure.badInput(
          "A kind has 1 to " + FieldRecord.MAX_KIND_BYTES + " bytes.", "");
    }
    if (kind.equals("*") || kind.contains(",")) {
      throw CommandFailure.badInput(
          "--kind takes one kind, and no list or pattern.",
          "Repeat it for each kind, or use --all-kinds.");
    }
    if (!Kinds.standsAlone(kind)) {
      throw CommandFailure.badInput(
          "A decision carries the values that it rested on, which may be of any kind.",
          "Only a token with --all-kinds can read decisions.");
    }
  }
}
