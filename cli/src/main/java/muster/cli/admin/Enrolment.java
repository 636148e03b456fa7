package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import muster.cli.cluster.InitCommand;
import muster.cli.shell.CommandFailure;
import muster.client.table.CsvLines;
import muster.client.table.Lines;
import muster.io.folder.ClusterPlan;
import muster.io.folder.ClusterPlan.Address;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.UnitId;
import muster.proof.roster.Grants;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.RosterChange.NewUnit;
import muster.proof.roster.UnitInfo;
import muster.proof.roster.WriteGrant;
import org.jspecify.annotations.Nullable;

/** Hubs and units to enrol, from a CSV file or from options. */
final class Enrolment {
  static final String CSV =
      "A CSV file with the columns role (hub or unit), name, request (a file, relative to the CSV)"
          + " or key, and optionally region, address (a hub's HOST:PORT, lan:HOST:PORT or none) and homes (hub names)."
          + " A hub with no request or key gets a file NAME.hubkey beside the change."
          + " The columns writes, supersedes, counts and quota limit a unit as `roster set` does.";

  private static final List<String> COLUMNS =
      List.of(
          "role",
          "name",
          "request",
          "key",
          "region",
          "address",
          "homes",
          "writes",
          "supersedes",
          "counts",
          "quota");

  /** So that a record stays under its limit even with the longest names and homes. */
  private static final int UNITS_IN_A_RECORD = 1_024;

  private static final int MAX_HOMES = 16;

  /** Older readers refuse a port of 0. */
  private static final int UNUSED_PORT = 7400;

  private record Unit(
      String name,
      String region,
      VerifyingKey key,
      List<String> homes,
      @Nullable WriteGrant grant) {}

  private final List<NewHub> hubs = new ArrayList<>();
  private final List<Unit> units = new ArrayList<>();

  static Enrolment read(Path csv, HubKeys madeKeys) throws IOException {
    Enrolment nodes = new Enrolment();
    try (CsvLines lines = new CsvLines(() -> Files.newInputStream(csv), UTF_8, ',', false)) {
      Lines.Line header = lines.next();
      MalformedException.require(
          header != null && COLUMNS.containsAll(header.cells()),
          "its first row must name columns among " + String.join(",", COLUMNS));
      for (Lines.Line line = lines.next(); line != null; line = lines.next()) {
        nodes.addRow(csv, Objects.requireNonNull(header).cells(), line, madeKeys);
      }
      MalformedException.require(
          !nodes.hubs.isEmpty() || !nodes.units.isEmpty(), "it has no nodes");
    } catch (MalformedException | CharacterCodingException e) {
      throw CommandFailure.badInput(
          "Cannot read " + csv + ": " + e.getMessage() + ".", "Save it as UTF-8, with commas.");
    }
    return nodes;
  }

  List<NewHub> hubs() {
    return hubs;
  }

  void addHub(String name, String region, VerifyingKey key, String address) {
    Address at = hubAddress(address);
    hubs.add(new NewHub(checkedName(name), region, key, at.host(), at.port()));
  }

  void addUnit(String name, String region, VerifyingKey key, List<String> homes, GrantWords grant) {
    CommandFailure.requireWithin("The number of units", units.size() + 1, 1, Roster.MAX_UNITS);
    units.add(
        new Unit(
            checkedName(name),
            region,
            key,
            homes,
            grant.equals(GrantWords.NONE) ? null : grant.appliedTo(WriteGrant.UNLIMITED)));
  }

  /**
   * The records that enrol the units. The roster must already have the new hubs. One that takes a
   * revoked unit's name has that one's grant, region and homes, unless it is given others.
   */
  List<RosterChange> unitChanges(Roster roster) {
    List<NewUnit> all = new ArrayList<>();
    Map<WriteGrant, List<Long>> limited = new LinkedHashMap<>();
    for (Unit unit : units) {
      requireNoHubNamed(unit.name(), roster);
      UnitInfo former = roster.unitNamed(unit.name());
      String region = former != null && unit.region().isEmpty() ? former.region() : unit.region();
      List<Integer> homes =
          !unit.homes().isEmpty()
              ? homes(roster, unit.homes())
              : former != null
                  ? homesAfter(former, region, roster)
                  : dealtHomes(roster, region, roster.units().size() + all.size());
      all.add(new NewUnit(unit.name(), region, unit.key(), homes));
      WriteGrant grant =
          Objects.requireNonNullElse(
              unit.grant(),
              former == null ? WriteGrant.UNLIMITED : roster.presentGrant(former.id()));
      if (!grant.equals(WriteGrant.UNLIMITED)) {
        limited
            .computeIfAbsent(grant, _ -> new ArrayList<>())
            .add(UnitId.of(roster.units().size() + all.size(), unit.key()));
      }
    }
    return Stream.concat(
            all.stream()
                .gather(Gatherers.windowFixed(UNITS_IN_A_RECORD))
                .<RosterChange>map(RosterChange.EnrolUnits::new),
            limited.entrySet().stream()
                .map(some ->
                    new RosterChange.SetGrants(some.getValue(), Grants.only(some.getKey()))))
        .toList();
  }

  /** Also {@code none}, and {@code lan:HOST:PORT}. */
  static Address hubAddress(String text) {
    if (text.equals("none")) {
      return new Address(HubInfo.NO_HOST, UNUSED_PORT);
    }
    if (!text.matches("lan:.+:.*")) {
      return address(text);
    }
    Address onLan = address(text.substring("lan:".length()));
    return new Address(onLan.host() + HubInfo.LAN, onLan.port());
  }

  static Address address(String text) {
    int colon = text.lastIndexOf(':');
    String host = text.substring(0, Math.max(colon, 0)).replaceAll("^\\[(.*)]$", "$1");
    String port = text.substring(colon + 1);
    if (!host.matches(InitCommand.HOST)
        || !port.matches("[1-9][0-9]{0,4}")
        || Integer.parseInt(port) > InitCommand.MAX_PORT) {
      throw CommandFailure.badInput(
          "\"" + text + "\" is not a hub's address.",
          "Write it like hub3.example.org:7400. For a hub behind NAT, write lan:192.168.1.2:7400, or none.");
    }
    return new Address(host, Integer.parseInt(port));
  }

  static String checkedName(String name) {
    if (!name.matches("[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N}._-]{0,62}")) {
      throw CommandFailure.badInput(
          "\"" + name + "\" will not do as a name.",
          "Use a letter or digit, then up to 62 letters, digits, dots, - or _.");
    }
    return name;
  }

  static List<Integer> homes(Roster roster, List<String> names) {
    CommandFailure.requireWithin("The number of homes", names.size(), 1, MAX_HOMES);
    for (String name : names) {
      if (serving(roster, name).host().equals(HubInfo.NO_HOST)) {
        throw CommandFailure.badInput(
            name + " has no address, so no unit can dial it.",
            "If its site has units, give it an address like lan:192.168.1.2:7400.");
      }
    }
    return names.stream().map(name -> serving(roster, name).id()).distinct().toList();
  }

  static HubInfo serving(Roster roster, String name) {
    HubInfo hub = roster.hubNamed(name);
    if (hub == null || !roster.quorum().contains(hub.id())) {
      throw CommandFailure.badInput(
          "No hub in service is named " + name + ".", "`muster roster show` lists them.");
    }
    return hub;
  }

  /** Commands take a hub's name or a unit's in one place, so the two must differ. */
  static void requireNoHubNamed(String name, Roster roster) {
    HubInfo hub = roster.hubNamed(name);
    if (hub != null && roster.quorum().contains(hub.id())) {
      throw CommandFailure.badInput("A hub has the name " + name + ".", "Choose another.");
    }
  }

  static void requireNoUnitNamed(String name, Roster roster) {
    if (roster.unitNamed(name) != null) {
      throw CommandFailure.badInput("A unit has the name " + name + ".", "Choose another.");
    }
  }

  /** A unit keeps each home that serves, unless it moves to that region from another. */
  static List<Integer> homesAfter(UnitInfo unit, String region, Roster roster) {
    List<Integer> dealt = dealtHomes(roster, region, UnitId.ordinal(unit.id()));
    if (!region.equals(unit.region())) {
      return dealt;
    }
    var spare = dealt.stream().filter(hub -> !unit.homes().contains(hub)).iterator();
    List<Integer> homes = new ArrayList<>();
    for (int home : unit.homes()) {
      if (roster.quorum().contains(home)) {
        homes.add(home);
      } else if (spare.hasNext()) {
        homes.add(spare.next());
      }
    }
    return homes;
  }

  /** A hub of the unit's own region comes first, if there is one. The others are public. */
  private static List<Integer> dealtHomes(Roster roster, String region, int turn) {
    List<HubInfo> serving = roster.quorum().hubs().stream().map(roster.hubs()::get).toList();
    List<Integer> open = serving.stream().filter(HubInfo::isPublic).map(HubInfo::id).toList();
    List<Integer> near =
        serving.stream()
            .filter(hub -> hub.region().equals(region))
            .filter(
                hub -> hub.isPublic() || (hub.isOnLan() && (!region.isEmpty() || open.isEmpty())))
            .map(HubInfo::id)
            .toList();
    Integer home = near.isEmpty() ? null : near.get(turn % near.size());
    int first = home != null && open.contains(home) ? open.indexOf(home) : turn;
    return Stream.concat(
            Stream.ofNullable(home),
            ClusterPlan.dealHomes(first, open.size()).stream().map(open::get))
        .distinct()
        .toList();
  }

  private void addRow(Path csv, List<String> columns, Lines.Line line, HubKeys madeKeys)
      throws IOException {
    Function<String, String> cell =
        name -> {
          int index = columns.indexOf(name);
          return index < 0 || index >= line.cells().size() ? "" : line.cells().get(index);
        };
    try {
      MalformedException.require(line.cells().size() <= columns.size(), "It has too many cells");
      String request = cell.apply("request");
      MalformedException.require(
          request.isEmpty() != cell.apply("key").isEmpty()
              || (request.isEmpty() && cell.apply("role").equals("hub")),
          "It needs a request or a key, or else `muster roster invite`");
      VerifyingKey key =
          !request.isEmpty()
              ? KeyRequest.read(csv.resolveSibling(request))
              : cell.apply("key").isEmpty()
                  ? madeKeys.makeFor(checkedName(cell.apply("name")))
                  : VerifyingKey.fromHex(cell.apply("key"));
      String homes = cell.apply("homes");
      Function<String, @Nullable String> given =
          name -> cell.apply(name).isBlank() ? null : cell.apply(name);
      switch (cell.apply("role")) {
        case "hub" ->
            addHub(
                cell.apply("name"),
                cell.apply("region"),
                key,
                Objects.requireNonNullElse(given.apply("address"), "none"));
        case "unit" ->
            addUnit(
                cell.apply("name"),
                cell.apply("region"),
                key,
                homes.isEmpty() ? List.of() : List.of(homes.split("[ ,]+", -1)),
                new GrantWords(
                    given.apply("writes"),
                    given.apply("supersedes"),
                    given.apply("counts"),
                    given.apply("quota")));
        default -> throw new MalformedException("Its role must be hub or unit");
      }
    } catch (CommandFailure | MalformedException e) {
      throw CommandFailure.badInput(
          "Line " + line.number() + " of " + csv + ": " + e.getMessage(),
          e instanceof CommandFailure failure ? failure.wayOut() : "Nothing was signed.");
    }
  }
}
