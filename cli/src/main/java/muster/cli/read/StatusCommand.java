package muster.cli.read;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import muster.api.ApiJson;
import muster.api.Words;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.cli.write.UnitStatusReport;
import muster.client.read.Availability;
import muster.client.read.HubClient;
import muster.client.read.HubHealth;
import muster.client.read.HubStatus;
import muster.client.read.Reading;
import muster.client.unit.UnitFolder;
import muster.protocol.wire.PreviousRelease;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster status}. It exits with 0 whenever the hub answers, whatever it says. */
@Command(
    name = "status",
    description =
        "Show a hub's peers, lag, units and disk, and if it may stop; or a unit's outbox.")
public final class StatusCommand implements Callable<Integer> {
  private static final long NOTABLE_WAIT_MILLIS = 2_000;
  private static final int MAX_WAITING_UNITS = 5;

  @Parameters(paramLabel = "HUB|UNITDIR", description = Hubs.DESCRIPTION + " Or a unit's folder.")
  private Path node;

  @Option(names = "--units", description = "Also list every unit.")
  private boolean units;

  @Option(names = "--all", description = "Also ask every other hub how it is, through this one.")
  private boolean all;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (UnitFolder.isAt(node)) {
      return UnitStatusReport.print(node, output);
    }
    HubStatus status = Hubs.use(node, hub -> units ? hub.rollCall() : hub.status());
    List<HubHealth> hubs = all ? Hubs.use(node, HubClient::hubs).hubs() : null;
    if (output.json()) {
      ObjectNode json = ApiJson.MAPPER.valueToTree(status);
      output.printApiJson(hubs == null ? json : json.putPOJO("hubs", hubs));
    } else {
      printSummary(status);
      if (hubs == null) {
        printPeers(status.peers());
      } else {
        printHubs(hubs);
      }
      if (status.units() != null) {
        printUnits(status.units());
      }
    }
    return Exit.DONE;
  }

  private void printSummary(HubStatus hub) {
    HubStatus.Budget budget = hub.budget();
    output.line(
        hub.status().equals(Reading.COMPLETE)
            ? hub.hub() + ": copy complete, checked " + Words.ago(hub.ageMillis())
            : hub.hub() + ": PROVISIONAL, the copy may lack saved records");
    if (!hub.status().equals(Reading.COMPLETE)) {
      output.line(Words.lastComplete(hub.completeAsOf(), Instant.now()));
    }
    hub.reasons().forEach(output::line);
    if (hub.refusals() != null) {
      hub.refusals().forEach(output::line);
    }
    if (hub.declaredLoss() != null) {
      output.line(hub.declaredLoss());
    }
    output.line("");
    fact("Records", "%,d held, %,d behind other hubs", hub.records(), hub.behindRecords());
    HubStatus.CatchUp catchUp = hub.catchUp();
    if (catchUp != null) {
      Long leftMillis = catchUp.leftMillis();
      fact(
          "Catch-up",
          "%,d records fetched, %s",
          catchUp.fetchedRecords(),
          leftMillis == null ? "not gaining yet" : "about " + Words.duration(leftMillis) + " left");
    }
    if (hub.unsaved() != null) {
      hub.unsaved().longest().stream()
          .filter(unit -> unit.waitedMillis() >= NOTABLE_WAIT_MILLIS)
          .limit(MAX_WAITING_UNITS)
          .forEach(unit ->
              fact(
                  "Unsaved",
                  "%s of %s, no save for %s: %s",
                  Words.count(unit.records(), "record"),
                  unit.name(),
                  Words.duration(unit.waitedMillis()),
                  explain(unit.reason())));
    }
    fact("Root", "%s", hub.root());
    fact(
        "Hubs",
        "%d of %d in reach; saving needs %d, proving needs %d",
        hub.hubsInReach(),
        budget.hubs(),
        budget.receipts(),
        budget.witnesses());
    fact(
        "Silent",
        "%d of %d units  %s",
        hub.silent().size(),
        budget.units(),
        Words.some(hub.silent()));
    fact("Forks", "%s", orNone(hub.forks()));
    fact("Suspects", "%s", orNone(hub.suspects()));
    fact("Damaged", "%s", orNone(hub.damaged()));
    HubStatus.Sampling sampling = hub.sampling();
    if (sampling != null) {
      fact("Columns", "%,d of %s", sampling.columns(), Words.count(sampling.stripes(), "stripe"));
      if (!sampling.unresponsive().isEmpty()) {
        fact("Slow", "%s gave no record in the last audit", Words.some(sampling.unresponsive()));
      }
      if (!sampling.lacking().isEmpty()) {
        fact("Lacking", "%s", Availability.ofLacking(sampling.lacking()));
      }
    }
    fact(
        "Disk",
        "%s used, %s free%s",
        Words.megabytes(hub.disk().usedBytes()),
        Words.megabytes(hub.disk().freeBytes()),
        hub.disk().writable() ? "" : "; REFUSING WRITES until there is room and the disk works");
    fact("Version", "%s, up %s", hub.version(), Words.duration(hub.counters().uptimeMillis()));
    if (hub.release() != null) {
      fact("Formats", "those of release %s", hub.release());
    }
    previousRelease(hub);
    if (hub.inTheClear() != null) {
      fact(
          "Privacy",
          "%s of protected kinds came IN THE CLEAR, and cannot be erased. Upgrade or connect their units. The latest: %s",
          Words.count(hub.inTheClear().records(), "record"),
          Words.some(hub.inTheClear().latest()));
    }
    if (hub.denied() != null) {
      fact(
          "Grants",
          "%s DENIED, of %s. `muster query --unit` lists them",
          Words.count(hub.denied().records(), "record"),
          Words.some(
              hub.denied().units().stream()
                  .map(one -> "%s (the last is #%d)".formatted(one.unit(), one.lastSeq()))
                  .toList()));
    }
    if (hub.invitations() != null) {
      printInvitations(hub.invitations());
    }
    if (!hub.needUpgrade().isEmpty()) {
      fact("Upgrade", "%s: refused until upgraded", Words.some(hub.needUpgrade()));
    }
    fact("Stopping", "%s", hub.stopAdvice());
  }

  private void printInvitations(HubStatus.Invitations all) {
    fact(
        "Invited",
        "%s, of which %,d unused  %s",
        Words.count(all.invited(), "unit"),
        all.unused().size(),
        Words.some(all.unused()));
    List<String> refused = all.usedTwice().stream().filter(u -> !all.shared().contains(u)).toList();
    if (!refused.isEmpty()) {
      fact(
          "Invited",
          "%s: invitation USED TWICE. The second device was refused, and keeps its records",
          Words.some(refused));
    }
    if (!all.shared().isEmpty()) {
      fact(
          "Invited",
          "%s: invitation USED TWICE, and both devices write. Their records count until you revoke the unit",
          Words.some(all.shared()));
    }
  }

  private void previousRelease(HubStatus hub) {
    List<String> seen = new ArrayList<>(hub.onPreviousRelease());
    List<String> unheard =
        hub.peers().stream()
            .filter(peer -> peer.version() == null)
            .map(HubStatus.Peer::name)
            .filter(seen::contains)
            .toList();
    seen.removeAll(unheard);
    if (!seen.isEmpty()) {
      fact("Upgrade", "%s: still on %s", Words.some(seen), PreviousRelease.LEVEL.text());
    }
    if (!unheard.isEmpty()) {
      fact(
          "Upgrade",
          "%s: not heard since this hub started, so perhaps still on %s",
          Words.some(unheard),
          PreviousRelease.LEVEL.text());
    }
  }

  private void printPeers(List<HubStatus.Peer> peers) {
    String columns = "%-12s %-8s %-14s %14s  %-8s %s";
    output.line("");
    row(columns, "Peer", "Reach", "Heard", "Records behind", "Version", "");
    for (HubStatus.Peer peer : peers) {
      String state = peer.refusesWrites() ? "disk refuses writes" : peer.lost() ? "recovering" : "";
      String note = Objects.requireNonNullElse(peer.suspicion(), state);
      row(
          columns,
          peer.name(),
          peer.reach(),
          Words.heard(peer.heardMillis()),
          peer.heardMillis() == null ? "unknown" : peer.lagRecords(),
          Objects.requireNonNullElse(peer.version(), "-"),
          note);
    }
  }

  private void printHubs(List<HubHealth> hubs) {
    String columns = "%-12s %-8s %-12s %12s %10s %12s  %-8s %s";
    output.line("");
    row(columns, "Hub", "Reach", "Copy", "Records", "Behind", "Disk free", "Version", "");
    for (HubHealth hub : hubs) {
      HubHealth.Report said = hub.report();
      if (said == null) {
        row(columns, hub.name(), hub.reach(), "NO ANSWER", "", "", "", "", "");
        continue;
      }
      row(
          columns,
          hub.name(),
          hub.reach(),
          said.complete() ? "complete" : "PROVISIONAL",
          said.records(),
          said.behindRecords(),
          Words.megabytes(said.disk().freeBytes()),
          said.version(),
          (said.lost() ? "recovering; " : "")
              + (said.disk().writable() ? "" : "disk refuses writes; ")
              + (said.damagedLogs() > 0 ? "damaged; " : "")
              + (said.safeToStop() ? "safe to stop" : "not safe to stop"));
    }
  }

  private void printUnits(List<HubStatus.Unit> rollCall) {
    String columns = "%-12s %-16s %-15s %10s  %-8s %s";
    output.line("");
    row(columns, "Unit", "Region", "Heard", "Records", "Version", "");
    for (HubStatus.Unit unit : rollCall) {
      String notes =
          (unit.silent() ? "silent " : "")
              + (unit.accounted() ? "" : "unaccounted ")
              + (unit.forked() ? "forked " : "")
              + (unit.revoked() ? "revoked" : "");
      row(
          columns,
          unit.name(),
          unit.region(),
          Words.heard(unit.heardMillis()),
          unit.records(),
          Objects.requireNonNullElse(unit.version(), "-"),
          notes);
    }
  }

  private static String explain(String reason) {
    return switch (reason) {
      case "disk" -> "this hub's disk or memory is behind";
      case "busy" -> "this hub's cores or downlink are full";
      case "peers" -> "too few hubs are in reach";
      case "gap" -> "the hubs in reach lack earlier records of this unit";
      case "turn" -> "the cluster is saving as fast as it can";
      case "pulls" -> "other hubs are fetching earlier records of this unit";
      case "receipts" -> "too few hubs have signed for them";
      default -> reason;
    };
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  private void fact(String name, String format, Object... values) {
    row("%-9s %s", name, String.format(Locale.ROOT, format, values));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  private void row(String format, Object... values) {
    output.line(String.format(Locale.ROOT, format, values).stripTrailing());
  }

  private static String orNone(List<String> names) {
    return names.isEmpty() ? "none" : Words.some(names);
  }
}
