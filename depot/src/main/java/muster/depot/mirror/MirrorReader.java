package muster.depot.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.api.Words;
import muster.api.mirror.MirrorScope;
import muster.api.print.ResultJson;
import muster.client.outbox.KeptLog;
import muster.client.read.ApiException;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.client.read.Reading;
import muster.client.unit.UnitFolder;
import muster.proof.codec.Bytes;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** Answers from a unit's mirror, with no link. Thread-safe. */
public final class MirrorReader {
  private final Mirror mirror;
  private final KeptLog log;
  private volatile @Nullable UnmergedReports own;

  public MirrorReader(Mirror mirror, KeptLog log) {
    this.mirror = mirror;
    this.log = log;
  }

  /**
   * Reads the newest edition.
   *
   * @param unit with its newest roster
   * @throws ApiException if the mirror may not be read
   */
  public MirrorAnswer read(Keys asked, UnitFolder unit, Instant now) throws IOException {
    MirrorSettings settings = mirror.settings();
    if (settings == null) {
      throw noMirror();
    }
    String forbidding = settings.forbidding(unit.roster(), now);
    if (forbidding != null) {
      throw new ApiException(403, forbidding + " Give `muster mirror` another with --hub.");
    }
    Edition edition = mirror.edition();
    MirrorScope scope = settings.parsedScope();
    Predicate<Series> wanted = series -> asked.contains(series) && scope.contains(series);
    Map<Long, String> signed = edition == null ? Map.of() : edition.proof().claim().names();
    Names names = new Names(unit.roster(), id -> signed.getOrDefault(id, Long.toHexString(id)));
    Search search = new Search(names, wanted);
    List<String> reasons = new ArrayList<>();
    if (edition == null) {
      reasons.add(
          "UNKNOWN: it has no answers yet, or they are damaged. `muster mirror` or a pouch brings them.");
    } else {
      reasons.addAll(search.addAll(asked, scope, edition));
      reasons.addAll(rosterNews(edition, unit.roster()));
      for (EarlierEdition old : edition.earlier()) {
        old.changedLike(asked)
            .filter(series -> scope.contains(series) || scope.covers(asked))
            .forEach(series -> search.doubts.add(old.doubtOn(series, unit.roster())));
      }
    }
    if (settings.isOfReplacedKey(unit.roster())) {
      reasons.add(
          "It is NO LONGER RENEWED, since the authority's key was replaced. Give `muster mirror` a new token with --hub.");
    }
    long self = unit.self().id();
    UnmergedReports.Found later = ownAfter(edition, scope, self).all();
    Set<RecordId> listed = new HashSet<>();
    search.rows.stream().flatMap(Result::ids).forEach(listed::add);
    // A new version of a sheet may drop a row, and so write nothing on its key.
    boolean mayHaveRows = search.rows.stream().anyMatch(row -> restsOn(row, self));
    List<Report> unmerged = new ArrayList<>();
    Set<RecordId> withdrawn = new TreeSet<>();
    for (Report report : later.reports()) {
      Series series = report.series();
      boolean ends = report.supersedes().stream().anyMatch(listed::contains);
      report.supersedes().stream().filter(listed::contains).forEach(withdrawn::add);
      // Whoever may read the mirror need not be allowed to read another kind.
      if (series.kind().equals(asked.kind())
          && (ends
              || (series.op() == Op.SHEET && mayHaveRows)
              || wanted.test(series)
              || (scope.covers(asked) && asked.resembles(series)))) {
        unmerged.add(report);
        listed.add(report.id());
      }
    }
    reasons.addAll(remarksOn(later, unmerged.size(), withdrawn.size()));
    ResultJson json = new ResultJson(names, false);
    return new MirrorAnswer(
        label(edition, unit, reasons)
            .withDoubts(List.copyOf(search.doubts))
            .withPage(search.rows.stream().map(json::of).toList(), null),
        search.rows.isEmpty(),
        unmerged.stream().map(report -> unmerged(json.of(report))).toList(),
        withdrawn.stream().map(RecordId::text).toList(),
        edition,
        search.queries);
  }

  private static boolean restsOn(Result row, long unit) {
    return row instanceof Result.Sum sum
        ? sum.parts().stream().anyMatch(part -> part.unit() == unit)
        : row.ids().anyMatch(id -> id.unit() == unit);
  }

  public static ApiException noMirror() {
    return new ApiException(
        404,
        "This unit keeps no mirror. Name a hub, or make one with `muster mirror UNIT --hub HUB --scope KIND`.");
  }

  /** A roster can come by a pouch that has no edition. */
  private static List<String> rosterNews(Edition edition, Roster roster) {
    Entry madeUnder = edition.proof().facts().roster();
    if (roster.keyChain().recoversFrom(edition.hubs().keyChain()) && !roster.hasPrefix(madeUnder)) {
      return List.of(
          "Its values MAY BE A THIEF'S: a recovery has undone the roster that it was made under.");
    } else if (roster.entry().size() <= madeUnder.size()) {
      return List.of();
    }
    Roster then = roster.hasPrefix(madeUnder) ? roster.at(madeUnder.size()) : null;
    List<String> revoked =
        edition.proof().claim().names().keySet().stream()
            .map(roster::unit)
            .filter(Objects::nonNull)
            .filter(unit -> unit.revoked() && (then == null || !unit.equals(then.unit(unit.id()))))
            .map(UnitInfo::name)
            .toList();
    return revoked.isEmpty()
        ? List.of()
        : List.of(
            "Reports of %s here MAY NO LONGER COUNT: a newer roster has that unit as revoked."
                .formatted(Words.some(revoked)));
  }

  private UnmergedReports ownAfter(@Nullable Edition edition, MirrorScope scope, long unit) {
    List<Entry> included =
        edition == null ? List.of(Entry.of(unit, Peaks.EMPTY)) : edition.entriesOf(unit);
    UnmergedReports known = own;
    if (known == null || !known.isOf(included, scope)) {
      known = new UnmergedReports(unit, included, scope, log);
      own = known;
    }
    return known;
  }

  private static JsonNode unmerged(JsonNode report) {
    return ((ObjectNode) report).put("state", "unmerged").without("superseded");
  }

  private static List<String> remarksOn(UnmergedReports.Found later, int unmerged, int withdrawn) {
    List<String> remarks = new ArrayList<>();
    if (unmerged > 0) {
      remarks.add(
          (later.placed()
                  ? "NOT MERGED into it: %s of this unit."
                  : "This unit was restored or copied, so it cannot tell which of its %s are merged.")
              .formatted(Words.count(unmerged, later.placed() ? "later report" : "report")));
    }
    if (withdrawn > 0) {
      remarks.add(
          "This unit has since WITHDRAWN or cancelled %s here."
              .formatted(Words.count(withdrawn, "record")));
    }
    if (later.placed() && later.unkept() > 0) {
      remarks.add(
          "Neither merged nor listed: %s that this unit has saved since, and does not keep."
              .formatted(Words.count(later.unkept(), "record")));
    }
    return remarks;
  }

  private static Reading label(@Nullable Edition edition, UnitFolder unit, List<String> reasons) {
    return Reading.unsigned(
        Reading.PROVISIONAL,
        unit.self().name() + "'s mirror",
        edition == null ? "" : edition.proof().stateRoot().hex(),
        edition == null ? null : Words.second(edition.asOfMillis()),
        reasons,
        Reading.Gaps.of(
            List.of(), edition == null ? null : Words.declaredLoss(edition.hubs()), null),
        null);
  }

  /** Gathers rows and doubts, and notes the queries that they came from. */
  private static final class Search {
    final List<Result> rows = new ArrayList<>();
    final Set<KeyDoubt> doubts = new LinkedHashSet<>();
    final Set<Bytes> queries = new HashSet<>();
    private final Names names;
    private final Predicate<Series> wanted;

    Search(Names names, Predicate<Series> wanted) {
      this.names = names;
      this.wanted = wanted;
    }

    /** Returns what a reader must be told of them. */
    List<String> addAll(Keys asked, MirrorScope scope, Edition edition) {
      if (asked.exact() && scope.covers(asked) && edition.lists(asked)) {
        MirrorScope.Rows found = ask(asked, queries, edition);
        found.values().forEach(this::addRow);
        addDoubts(found.doubts(), asked);
      } else if (!scope.meeting(asked).isEmpty()) {
        edition.scope().meeting(asked).forEach(area -> addArea(area, edition));
      }
      List<String> reasons = new ArrayList<>();
      reasons.add(
          "It has everything saved before %s, as %s signed. A go never comes from a mirror."
              .formatted(Words.second(edition.asOfMillis()), Words.some(edition.signers())));
      MirrorScope narrower = scope.covers(asked) ? edition.scope() : scope;
      if (!narrower.covers(asked)) {
        reasons.add(
            "Keys outside its scope are UNKNOWN. It keeps %s."
                .formatted(String.join(", ", narrower.texts())));
      } else if (rows.isEmpty()) {
        reasons.add(
            "UNKNOWN: it lists no value there, and has no word on doubts or later reports.");
      }
      return reasons;
    }

    /** Each key has the doubts that a read of it alone would show. */
    private void addArea(Keys area, Edition edition) {
      Set<Bytes> listing = new HashSet<>();
      MirrorScope.Rows found = ask(area, listing, edition);
      // A proof is for outsiders, so it has the listing only if all of that was asked for.
      boolean isWhole =
          Stream.concat(found.values().stream(), found.doubts().stream())
              .allMatch(row -> !area.contains(row.series()) || wanted.test(row.series()));
      queries.addAll(isWhole ? listing : Set.of());
      Set<String> keys = new LinkedHashSet<>();
      for (Result row : found.values()) {
        if (wanted.test(row.series())) {
          addRow(row);
          keys.add(row.series().key());
        }
      }
      for (String text : keys) {
        Keys key = Keys.one(area.kind(), text);
        Set<Bytes> behind = new HashSet<>();
        List<Result> own = ask(key, behind, edition).doubts();
        addDoubts(own, key);
        queries.addAll(isWhole && own.isEmpty() ? Set.of() : behind);
      }
      addDoubts(
          found.doubts().stream()
              .filter(row -> wanted.test(row.series()) && !keys.contains(row.series().key()))
              .toList(),
          area);
    }

    private static MirrorScope.Rows ask(Keys keys, Set<Bytes> asked, Edition edition) {
      return MirrorScope.rowsOn(
          keys,
          edition.version(),
          query -> {
            asked.add(query);
            return edition.answerTo(query);
          });
    }

    /** A {@code log} value that runs over several pages becomes one row again. */
    private void addRow(Result row) {
      if (row instanceof Result.Log rest
          && !rows.isEmpty()
          && rows.getLast() instanceof Result.Log start
          && start.series().equals(rest.series())) {
        rows.set(
            rows.size() - 1,
            new Result.Log(
                rest.series(),
                Stream.concat(start.reports().stream(), rest.reports().stream()).toList()));
      } else {
        rows.add(row);
      }
    }

    private void addDoubts(List<Result> found, Keys keys) {
      doubts.addAll(KeyDoubt.in(new Answer(found, null), keys, names));
    }
  }
}
