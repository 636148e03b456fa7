package muster.hub.read;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.Words;
import muster.client.read.HubStatus;
import muster.client.read.Names;
import muster.hub.index.write.ExposedRecords;
import muster.io.Release;
import muster.proof.merge.Revocation;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Quorum;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.Moment;
import muster.protocol.grant.Denials;
import muster.protocol.invite.InvitationUses;
import muster.protocol.prove.Reasons;
import muster.protocol.view.Heard;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.SyncStatus;
import muster.protocol.view.Unsaved;
import muster.protocol.wire.PreviousRelease;
import org.jspecify.annotations.Nullable;

/** Describes one view of the hub to its operator. */
final class StatusDocument {
  private static final int MAX_DENIED_UNITS = 100;
  private static final int MAX_WAITING_UNITS = 20;

  private final HubView view;
  private final Moment now;
  private final Roster roster;
  private final Names names;

  StatusDocument(HubView view, Moment now) {
    this.view = view;
    this.now = now;
    this.roster = view.roster();
    this.names = new Names(roster);
  }

  HubStatus with(
      Labelling label,
      HubGauges gauges,
      long unindexedRecords,
      ExposedRecords exposed,
      HubStatus.Counters counters,
      HubStatus.@Nullable Sampling sampling,
      boolean withUnits) {
    Holdings holdings = view.holdings();
    List<HubStatus.Peer> peers =
        view.sync().peers().stream()
            .filter(peer -> roster.quorum().contains(peer.hub()))
            .map(peer -> peer(peer, gauges))
            .toList();
    String objection = StopAdvice.objection(view, gauges.mayLackShares(), now);
    if (objection == null && gauges.handsOverShares()) {
      objection =
          "Not safe: this hub is retired, and has not seen its attachments saved without it.";
    }
    List<String> reasons = new ArrayList<>(label.advice());
    if (!holdings.overlooked().isEmpty() && !holdings.hasUnlistedOrder()) {
      reasons.add(
          "A change of the authority's keys has undone a seal that this hub had, so units may write that kind in the clear."
              + " Run `muster roster resolve-fork AUTHDIR --hub HUB` with this hub, and submit that.");
    }
    return new HubStatus(
        names.hub(view.hub()),
        regionOf(view.hub()),
        roster.cluster().hex(),
        Release.VERSION,
        roster.release().text(),
        label.label().text(),
        holdings.frontier().root().hex(),
        label.ageMillis(),
        label.completeAsOf(),
        reasons,
        Words.declaredLoss(roster),
        Refusals.in(view),
        IntStream.range(1, holdings.count()).mapToLong(holdings::sizeAt).sum(),
        view.sync().behindRecords(),
        catchUp(),
        unsaved(),
        unindexedRecords,
        view.standing().lost(),
        !view.standing().countsFor(view.hub(), roster, roster.quorum().epoch()) || view.damaged(),
        objection == null,
        Objects.requireNonNullElse(objection, "Safe: the others can save and prove without it."),
        budget(),
        peers,
        Reasons.silentIn(view, now).stream().map(silence -> names.unit(silence.unit())).toList(),
        IntStream.range(0, holdings.count())
            .filter(ordinal -> holdings.branchesAt(ordinal).size() > 1)
            // The roster keeps its abandoned branches, but those are no fork.
            .filter(ordinal -> holdings.unitAt(ordinal) != 0 || holdings.rosterForked())
            .mapToObj(ordinal -> names.unit(holdings.unitAt(ordinal)))
            .toList(),
        names.units(view.standing().damaged()),
        peers.stream().filter(p -> p.suspicion() != null).map(HubStatus.Peer::name).toList(),
        needUpgrade(gauges),
        onPreviousRelease(peers, gauges),
        exposed.count() == 0
            ? null
            : new HubStatus.InTheClear(
                exposed.count(),
                exposed.latest().stream()
                    .map(one ->
                        "%s #%d (%s)".formatted(names.unit(one.unit()), one.position(), one.kind()))
                    .toList()),
        denied(gauges.denials()),
        invitations(gauges.invitations()),
        new HubStatus.Disk(gauges.diskUsedBytes(), gauges.diskFreeBytes(), view.writable()),
        counters,
        sampling,
        withUnits ? rollCall(label.reasons(), gauges) : null);
  }

  private HubStatus.@Nullable Invitations invitations(InvitationUses uses) {
    List<Long> invited =
        roster.units().stream()
            .filter(unit -> roster.invitedUntil(unit.id()) != null && !unit.revoked())
            .map(UnitInfo::id)
            .toList();
    Function<Predicate<Long>, List<String>> those =
        test -> names.units(invited.stream().filter(test).toList());
    Holdings held = view.holdings();
    return invited.isEmpty()
        ? null
        : new HubStatus.Invitations(
            invited.size(),
            those.apply(unit -> uses.of(unit).isEmpty() && held.sizeAt(held.ordinalOf(unit)) == 0),
            those.apply(unit -> uses.of(unit).size() > 1),
            those.apply(unit -> uses.admitted(unit).size() > 1));
  }

  /** A revoked unit has been dealt with. */
  private HubStatus.@Nullable Denied denied(List<Denials> found) {
    List<Denials> inService =
        found.stream().filter(one -> Revocation.of(roster, one.log().unit()) == null).toList();
    return inService.isEmpty()
        ? null
        : new HubStatus.Denied(
            inService.stream().mapToLong(Denials::count).sum(),
            inService.stream()
                .sorted(Comparator.comparingLong(Denials::count).reversed())
                .limit(MAX_DENIED_UNITS)
                .map(one ->
                    new HubStatus.DeniedUnit(names.unit(one.log().unit()), one.count(), one.last()))
                .toList());
  }

  private HubStatus.UnsavedRecords unsaved() {
    Unsaved unsaved = view.sync().unsaved();
    Map<String, Long> records = new LinkedHashMap<>();
    unsaved.recordsByReason().forEach((reason, count) -> records.put(reason.label(), count));
    return new HubStatus.UnsavedRecords(
        records,
        unsaved.logs().stream()
            .limit(MAX_WAITING_UNITS)
            .map(log ->
                new HubStatus.WaitingUnit(
                    names.unit(log.unit()), log.reason().label(), log.records(), log.millis()))
            .toList(),
        unsaved.windowBytes());
  }

  private HubStatus.@Nullable CatchUp catchUp() {
    SyncStatus.CatchUp under = view.sync().catchUp();
    return under == null ? null : new HubStatus.CatchUp(under.fetchedRecords(), under.leftMillis());
  }

  private HubStatus.Budget budget() {
    Quorum quorum = roster.quorum();
    return new HubStatus.Budget(
        quorum.hubs().size(),
        roster.units().size(),
        quorum.crashes(),
        quorum.liars(),
        quorum.receipts(),
        quorum.witnesses(),
        roster.maxAgeMillis());
  }

  private HubStatus.Peer peer(SyncStatus.Peer peer, HubGauges gauges) {
    Moment rosterAsOf = peer.rosterHeldAsOf(view.holdings());
    return new HubStatus.Peer(
        names.hub(peer.hub()),
        regionOf(peer.hub()),
        version(peer, gauges),
        peer.reach().name().toLowerCase(Locale.ROOT),
        peer.heardAt() == null ? null : now.millisSince(peer.heardAt()),
        peer.roundTripMillis(),
        peer.lagRecords(),
        peer.aheadOf(view.holdings()),
        peer.lost(),
        !peer.counts(),
        !peer.writable(),
        peer.suspicion(),
        rosterAsOf == null ? null : now.millisSince(rosterAsOf));
  }

  /** A hub that is reached through others shakes no hands, but its inventories tell. */
  private @Nullable String version(SyncStatus.Peer peer, HubGauges gauges) {
    HubInfo info = roster.hub(peer.hub());
    if (peer.reach() != SyncStatus.Reach.ROUTED || peer.newest() == null) {
      return info == null ? null : gauges.versions().apply(info.key()).version();
    }
    boolean previous = PreviousRelease.made(peer.newest().inventory());
    return (previous ? PreviousRelease.LEVEL : ReleaseLevel.NEWEST).text();
  }

  private List<String> onPreviousRelease(List<HubStatus.Peer> peers, HubGauges gauges) {
    return Stream.concat(
            peers.stream()
                .filter(peer ->
                    peer.version() == null
                        ? PreviousRelease.takesPartAt(roster.release())
                        : PreviousRelease.hasVersion(peer.version()))
                .map(HubStatus.Peer::name),
            roster.units().stream()
                .filter(unit -> !unit.revoked())
                .filter(unit ->
                    PreviousRelease.hasVersion(gauges.versions().apply(unit.key()).version()))
                .map(unit -> names.unit(unit.id())))
        .toList();
  }

  private List<String> needUpgrade(HubGauges gauges) {
    return Stream.concat(
            roster.quorum().hubs().stream()
                .map(roster::hub)
                .filter(hub -> hub != null && gauges.versions().apply(hub.key()).needsUpgrade())
                .map(hub -> names.hub(hub.id())),
            roster.units().stream()
                .filter(unit -> gauges.versions().apply(unit.key()).needsUpgrade())
                .map(unit -> names.unit(unit.id())))
        .toList();
  }

  private List<HubStatus.Unit> rollCall(Reasons reasons, HubGauges gauges) {
    Set<Long> silent =
        Reasons.silentIn(view, now).stream().map(Reasons.Silence::unit).collect(Collectors.toSet());
    Set<Long> unaccounted = new HashSet<>(reasons.unaccounted());
    List<HubStatus.Unit> units = new ArrayList<>();
    for (UnitInfo unit : roster.units()) {
      int ordinal = view.holdings().ordinalOf(unit.id());
      Heard heard = view.heard().get(ordinal);
      units.add(
          new HubStatus.Unit(
              names.unit(unit.id()),
              unit.region(),
              gauges.versions().apply(unit.key()).version(),
              view.holdings().sizeAt(ordinal),
              heard == null ? null : now.millisSince(heard.at()),
              silent.contains(unit.id()),
              reasons.hubsNeeded() == 0 && !unaccounted.contains(unit.id()),
              view.holdings().branchesAt(ordinal).size() > 1,
              unit.revoked()));
    }
    return units;
  }

  private String regionOf(int hub) {
    HubInfo info = roster.hub(hub);
    return info == null ? "" : info.region();
  }
}
