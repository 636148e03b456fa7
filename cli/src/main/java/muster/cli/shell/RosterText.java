package muster.cli.shell;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import muster.api.Words;
import muster.client.read.Names;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.Rotation;
import muster.proof.roster.HubInfo;
import muster.proof.roster.KindReader;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.RosterChange.NewUnit;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** The roster and its changes as people and scripts read them. */
public final class RosterText {
  /** RFC 1918. */
  private static final String PRIVATE_HOST = "(10|192\\.168|172\\.(1[6-9]|2\\d|3[01]))(\\.\\d+)+";

  record Hub(String name, String region, String address, String key, boolean retired) {}

  /** {@code cutOff} is how many records stand, if the unit is revoked. */
  record Unit(
      String name,
      String region,
      List<String> homes,
      String key,
      @Nullable Long cutOff,
      @Nullable String grant) {}

  /** {@code key} is the id of what it is sealed to, if it is. */
  record Kind(String name, @Nullable String key, List<String> readers, List<String> clear) {
    static Kind of(RosterChange.ProtectKind rule) {
      return new Kind(
          rule.kind(),
          rule.key() == null ? null : HexFormat.of().toHexDigits(rule.key().id()),
          rule.readers().stream().map(KindReader::name).toList(),
          rule.clear());
    }

    String text() {
      return (key == null
              ? "erasable"
              : "sealed to key %s, for %s"
                  .formatted(
                      key,
                      readers.isEmpty()
                          ? "the authority alone"
                          : String.join(", ", readers) + " and the authority"))
          + (clear.isEmpty() ? "" : "; in the clear: " + String.join(", ", clear));
    }
  }

  record Listing(
      String cluster,
      long rosterSize,
      String root,
      long maxAgeMs,
      String release,
      int epoch,
      int crashes,
      int liars,
      int receipts,
      int witnesses,
      boolean forced,
      String authority,
      @Nullable String recovery,
      List<Hub> hubs,
      List<Unit> units,
      List<Kind> kinds) {}

  private RosterText() {}

  public static Listing listing(Roster roster) {
    Quorum quorum = roster.quorum();
    Names names = new Names(roster);
    List<Hub> hubs = new ArrayList<>();
    for (HubInfo hub : roster.hubs()) {
      hubs.add(
          new Hub(
              hub.name(),
              hub.region(),
              hub.address(),
              hub.key().hex(),
              !quorum.contains(hub.id())));
    }
    List<Unit> units = new ArrayList<>();
    for (UnitInfo unit : roster.units()) {
      List<String> homes = unit.homes().stream().map(names::hub).toList();
      Long cutOff = unit.cutOff() == null ? null : unit.cutOff().size();
      units.add(
          new Unit(
              names.unit(unit.id()),
              unit.region(),
              homes,
              unit.key().hex(),
              cutOff,
              roster.grants(unit.id()) == null ? null : roster.presentGrant(unit.id()).text()));
    }
    VerifyingKey recovery = roster.keyChain().recovery();
    return new Listing(
        roster.cluster().hex(),
        roster.size(),
        roster.entry().root().hex(),
        roster.maxAgeMillis(),
        roster.release().text(),
        quorum.epoch(),
        quorum.crashes(),
        quorum.liars(),
        quorum.receipts(),
        quorum.witnesses(),
        roster.lastForcedEpoch() > 0,
        roster.authority().hex(),
        recovery == null ? null : recovery.hex(),
        hubs,
        units,
        roster.protections().stream().map(Kind::of).toList());
  }

  public static List<String> lines(Roster roster) {
    Listing all = listing(roster);
    List<String> lines = new ArrayList<>();
    lines.add("Cluster " + all.cluster());
    lines.add(
        "%s; release %s; max_age %s."
            .formatted(title(roster), all.release(), Words.duration(all.maxAgeMs())));
    lines.add(budget(roster) + (all.forced() ? " A change of hubs was FORCED." : ""));
    lines.add(keysText(roster.authority(), roster.keyChain().recovery()));
    for (Hub hub : all.hubs()) {
      lines.add(
          row(
              "hub",
              hub.name(),
              hub.region(),
              hub.key(),
              hub.retired() ? "retired" : hub.address()));
    }
    for (Unit unit : all.units()) {
      String state =
          unit.cutOff() == null
              ? "homes "
                  + String.join(" ", unit.homes())
                  + (unit.grant() == null ? "" : "; " + unit.grant())
              : "revoked after " + Words.count(unit.cutOff(), "record");
      lines.add(row("unit", unit.name(), unit.region(), unit.key(), state));
    }
    all.kinds().forEach(kind -> lines.add("kind %-12s %s".formatted(kind.name(), kind.text())));
    return lines;
  }

  /** Hubs behind NAT reach each other only through public ones, which may be the first to fail. */
  public static String budget(Roster roster) {
    Quorum quorum = roster.quorum();
    int hubs = quorum.hubs().size();
    long open = publicHubs(quorum.hubs().stream().map(roster.hubs()::get).toList());
    LongUnaryOperator spare =
        needed -> needed == 1 ? hubs - 1 : Math.clamp(open - 1, 0, hubs - needed);
    long saving = spare.applyAsLong(quorum.receipts());
    long proving = spare.applyAsLong(quorum.witnesses());
    String text =
        "Of %s, saving goes on with %d down and proving with %d down (f = %d, b = %d)."
            .formatted(Words.count(hubs, "hub"), saving, proving, quorum.crashes(), quorum.liars());
    return saving == hubs - quorum.receipts() && proving == hubs - quorum.witnesses()
        ? text
        : "%s The others depend on the %s with a public address. While an honest one of those runs, that is %d and %d."
            .formatted(
                text,
                Words.count(open, "hub"),
                hubs - quorum.receipts(),
                hubs - quorum.witnesses());
  }

  /** A private address is a LAN's if others are not private, and so is one that two hubs share. */
  private static long publicHubs(List<HubInfo> serving) {
    List<HubInfo> dialled = serving.stream().filter(HubInfo::isPublic).toList();
    List<HubInfo> global =
        dialled.stream().filter(hub -> !hub.host().matches(PRIVATE_HOST)).toList();
    List<String> addresses =
        (global.isEmpty() ? dialled : global).stream().map(HubInfo::address).toList();
    return addresses.stream().filter(one -> Collections.frequency(addresses, one) == 1).count();
  }

  /** A line for each record from that position on. */
  public static List<String> changes(Roster roster, long from) {
    return IntStream.range((int) from, (int) roster.size())
        .mapToObj(at -> change(roster, at))
        .toList();
  }

  public static String change(Roster roster, int at) {
    try {
      RosterChange change = RosterChange.from(roster.records().get(at));
      return "#" + at + " " + describe(change, roster, at + 1L);
    } catch (MalformedException _) {
      return "#" + at + " No change that this release knows.";
    }
  }

  /** Each branch, with the changes that the others do not all share. */
  public static List<String> branches(List<Roster> tips) {
    long shared = tips.stream().mapToLong(tips.getFirst()::sharedSize).min().orElse(0);
    List<String> lines = new ArrayList<>();
    for (Roster tip : tips) {
      lines.add(title(tip) + ":");
      changes(tip, shared).forEach(change -> lines.add("  " + change));
    }
    return lines;
  }

  public static CommandFailure forked(List<Roster> tips) {
    if (tips.stream()
        .noneMatch(
            one -> tips.stream().allMatch(other -> other.keyChain().admits(one.keyChain())))) {
      return CommandFailure.failed(
          "The authority's key has been replaced in two ways, so nothing was done.",
          String.join("\n", branches(tips))
              + "\nOnly `muster roster recover`, with the recovery key, can choose between them.");
    }
    return CommandFailure.failed(
        "The authority has signed different changes at one position, so nothing was done.",
        String.join("\n", branches(tips))
            + "\n"
            + "Choose one with `muster roster resolve-fork AUTHDIR --hub HUB --seen CHANGE --keep"
            + " ROOT -o FILE`, and submit that. If the hub's branch is only revocations that went ahead of this change, submit the newest file instead.");
  }

  private static String title(Roster roster) {
    return "Roster of "
        + Words.count(roster.size(), "record")
        + ", root "
        + Words.brief(roster.entry().root());
  }

  private static String row(String role, String name, String region, String key, String state) {
    return "%-4s %-12s %-12s key %.12s  %s".formatted(role, name, region, key, state);
  }

  private static String describe(RosterChange change, Roster roster, long size) {
    Names names = new Names(roster);
    return switch (change) {
      case RosterChange.Genesis _ -> "Begin the cluster. " + budget(roster.at(size));
      case RosterChange.EnrolUnits c ->
          "Enrol %s: %s."
              .formatted(
                  Words.count(c.units().size(), "unit"),
                  Words.some(c.units().stream().map(NewUnit::name).toList()));
      case RosterChange.ChangeHubs c ->
          (c.forced() ? "FORCED. " : "")
              + clause("Retire", c.retire().stream().map(names::hub).toList())
              + clause("Add", c.add().stream().map(NewHub::name).toList())
              + budget(roster.at(size));
      case RosterChange.SetUnit c ->
          "Set unit %s: region \"%s\", homes %s."
              .formatted(
                  c.name(), c.region(), Words.some(c.homes().stream().map(names::hub).toList()));
      case RosterChange.SetHub c ->
          "Set hub %s: region \"%s\", address %s."
              .formatted(c.name(), c.region(), roster.at(size).hubs().get(c.hub()).address());
      case RosterChange.SetMaxAge c -> "Set max_age to " + Words.duration(c.maxAgeMillis()) + ".";
      case RosterChange.SetRelease c -> "Turn on the formats of release " + c.level().text() + ".";
      case RosterChange.Revoke(Entry cutOff) ->
          "Revoke %s, keeping %s."
              .formatted(names.unit(cutOff.unit()), Words.count(cutOff.size(), "record"));
      case RosterChange.RevokeTokens c ->
          ((c.generation() > 0 ? "Revoke every cluster token made so far. " : "")
                  + clause("Revoke the tokens", c.ids().stream().map("@%016x"::formatted).toList()))
              .strip();
      case RosterChange.Erase c ->
          ((c.keys().isEmpty()
                      ? ""
                      : "Erase the records of " + Words.count(c.keys().size(), "key") + ". ")
                  + clause(
                      "Erase the records of",
                      c.expiries().stream()
                          .map(each ->
                              each.kind() + " before " + Instant.ofEpochMilli(each.beforeMillis()))
                          .toList()))
              .strip();
      case RosterChange.ProtectKind c ->
          "Make the kind %s %s.".formatted(c.kind(), Kind.of(c).text());
      case RosterChange.SetGrants c ->
          ("Grant %s: %s. "
                      .formatted(
                          Words.some(c.units().stream().map(names::unit).toList()),
                          c.grants().present().text())
                  + clause(
                      "Former grants cover the first",
                      c.grants().ended().stream()
                          .map(one -> Words.count(one.cutOff().size(), "record"))
                          .toList()))
              .strip();
      case RosterChange.Invite c when c.withdraws() ->
          "Withdraw %s.".formatted(Words.count(c.units().size(), "unused invitation"));
      case RosterChange.Invite c ->
          "Invite %s, until %s."
              .formatted(
                  Words.count(c.units().size(), "unit"),
                  Instant.ofEpochMilli(c.expiresMillis()).truncatedTo(ChronoUnit.SECONDS));
      case RosterChange.Rotate(Rotation keys) ->
          (keys.byRecovery() ? "RECOVERY. " : "") + keysText(keys.authority(), keys.recovery());
      case RosterChange.ResolveFork _ -> "Resolve a fork in favour of this branch.";
      case RosterChange.Expect c when c.entries().isEmpty() && c.afresh() ->
          "Give up the records that were expected before.";
      case RosterChange.Expect c ->
          "Hubs must hold %s of %s before they take over by force."
              .formatted(
                  Words.count(c.entries().stream().mapToLong(Entry::size).sum(), "record"),
                  Words.count(c.entries().stream().map(Entry::unit).distinct().count(), "unit"));
    };
  }

  private static String keysText(VerifyingKey authority, @Nullable VerifyingKey recovery) {
    return "The authority has key %.12s, and %s."
        .formatted(
            authority.hex(),
            recovery == null ? "no recovery key" : "recovery key %.12s".formatted(recovery.hex()));
  }

  private static String clause(String verb, List<String> names) {
    return names.isEmpty() ? "" : verb + " " + Words.some(names) + ". ";
  }

  /** A line on the keys that an export with this roster needs; empty if it needs none. */
  public static String keysToKeep(List<Roster> branches) {
    List<String> sealed =
        branches.stream()
            .flatMap(branch -> branch.protectionChanges().stream())
            .filter(change -> change.key() != null)
            .map(change -> Words.plain(change.kind()))
            .distinct()
            .toList();
    return sealed.isEmpty()
        ? ""
        : "\nSEALED kinds (%s) open only with a reader's key or the authority's. No export has those, so KEEP ONE."
            .formatted(Words.some(sealed));
  }
}
