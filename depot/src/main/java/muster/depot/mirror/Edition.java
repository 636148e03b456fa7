package muster.depot.mirror;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import muster.api.mirror.MirrorRequest;
import muster.api.mirror.MirrorScope;
import muster.proof.check.ShortVerdict;
import muster.proof.check.Trust;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.ShortProof;
import muster.proof.file.ShortReads;
import muster.proof.file.SizedFrontier;
import muster.proof.log.Entry;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Result;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * All the answers of a scope at one frontier, under a short proof that has passed an outsider's
 * check.
 */
public final class Edition {
  /** For so long, a mirror waits for a hub that has all its unsaved records. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private final ShortVerdict verdict;
  private final SizedFrontier frontier;
  private final MirrorScope scope;
  private final Map<Bytes, Bytes> answers = new HashMap<>();
  private final Set<Keys> asked = new HashSet<>();
  private final List<EarlierEdition> earlier;

  /** Throws {@link MalformedException} if the proof does not pass. */
  Edition(ShortProof proof, Hash cluster, List<EarlierEdition> kept) {
    verdict = ShortVerdict.of(proof, new Trust(cluster, null));
    MalformedException.require(proof.frontier() != null, "it does not have its frontier's sizes");
    frontier = Objects.requireNonNull(proof.frontier());
    for (ShortReads.Shown read : proof.reads().shown()) {
      answers.put(read.query(), read.answer());
      Optional.ofNullable(Query.decode(read.query().toArray()).keys()).ifPresent(asked::add);
    }
    scope = new MirrorScope(asked.stream().filter(keys -> !keys.exact()).toList());
    earlier = List.copyOf(kept);
  }

  /**
   * Checks a hub's reply.
   *
   * @param roster the unit's own, with the reply's later records
   * @throws MalformedException unless it is just what was asked for, and follows the challenge
   */
  static Edition answering(MirrorRequest request, ShortProof proof, Roster roster) {
    ShortVerdict.WithRoster whole = ShortVerdict.under(List.of(roster), proof, request.challenge());
    if (whole == null || !whole.roster().hasPrefix(request.roster())) {
      throw new MalformedException("its roster does not go on from this unit's");
    }
    var _ = whole.logOf(request.unit());
    Edition edition = new Edition(proof, roster.cluster(), List.of());
    // Honest hubs sign true answers to any questions, so a liar could leave a closed road out.
    MalformedException.require(
        request.scope().answeredBy(request.version(), edition::answerTo).equals(proof.reads()),
        "it answers other questions");
    return edition;
  }

  public ShortProof proof() {
    return verdict.proof();
  }

  public MirrorScope scope() {
    return scope;
  }

  /** It has all that was saved before this time, by its witnesses' clocks. */
  public long asOfMillis() {
    return proof().claim().asOfMillis();
  }

  public List<String> signers() {
    return verdict.signers().stream().map(HubInfo::name).toList();
  }

  /** How many keys have a value. */
  public int keys() {
    return asked.size() - scope.areas().size();
  }

  /** Whether the key has a value, and so was asked for by itself. */
  public boolean lists(Keys key) {
    return asked.contains(key);
  }

  /** The values and doubts of a key, and of its other spellings as far as the edition has them. */
  public List<Result> rowsLike(Keys key) {
    return (lists(key) ? List.of(key) : scope.areas())
        .stream()
            .map(keys -> MirrorScope.rowsOn(keys, version(), this::answerTo))
            .flatMap(rows -> Stream.concat(rows.values().stream(), rows.doubts().stream()))
            .filter(row -> key.contains(row.series()) || key.resembles(row.series()))
            .toList();
  }

  /** The earlier ones whose unsaved records change the key. */
  public List<Edition> earlierOn(Keys key) {
    return earlier.stream()
        .filter(old -> old.changedLike(key).findAny().isPresent())
        .map(EarlierEdition::edition)
        .toList();
  }

  List<EarlierEdition> earlier() {
    return earlier;
  }

  /** Those of this one and its earlier ones that must stay beside the next. */
  List<EarlierEdition> keptBeside(Edition next, Roster roster) {
    Roster now = roster.at(next.proof().facts().roster().size());
    return Stream.concat(Stream.of(new EarlierEdition(this)), earlier.stream())
        .flatMap(old -> Stream.ofNullable(old.beside(next, now)))
        .toList();
  }

  Stream<Result> rows() {
    return answers.values().stream()
        .flatMap(one -> Answer.decode(one.toArray()).results().stream());
  }

  long sizeOf(long unit) {
    return frontier.sizeOf(unit);
  }

  /** It has the hubs, and no units. */
  Roster hubs() {
    return verdict.roster();
  }

  /** That of all its queries. */
  QueryVersion version() {
    return Query.decode(proof().reads().shown().getFirst().query().toArray()).version();
  }

  Bytes answerTo(Bytes query) {
    Bytes answer = answers.get(query);
    if (answer == null) {
      throw new MalformedException("it leaves out an answer");
    }
    return answer;
  }

  MirrorRequest.Held held() {
    return new MirrorRequest.Held(
        frontier,
        proof().facts().roster(),
        proof().stateRoot(),
        Hash.of(proof().reads().toBytes()));
  }

  /**
   * Why a mirror would go back if it took this after another edition; null if it would not.
   *
   * @param roster one that starts with this edition's
   * @param own the unit's. If that has left the branch of the earlier edition, so may the mirror.
   *     It may also go to a shorter branch that has set that one aside.
   * @param askedSince whether the mirror had the earlier one when it asked for this. Only then is
   *     it sure, whatever clocks say, that the records which this lacks had not been saved.
   */
  @Nullable String lackOf(Edition earlier, Roster roster, Entry own, boolean askedSince) {
    Entry before = earlier.proof().facts().roster();
    Roster now = roster.at(proof().facts().roster().size());
    if (asOfMillis() < earlier.asOfMillis() && !hasMoreThan(earlier, now)) {
      return "it is older than the mirror";
    } else if (!now.hasPrefix(before)) {
      boolean hasLaterKeys = now.keyChain().outranks(earlier.hubs().keyChain());
      return own.size() >= before.size() || now.abandons(before) || hasLaterKeys
          ? null
          : "its roster does not go on from the mirror's";
    }
    List<UnitInfo> behind =
        earlier.unitsOwed(now).stream()
            .filter(unit -> sizeOf(unit.id()) < earlier.sizeOf(unit.id()))
            .toList();
    return behind.isEmpty()
            || (askedSince && asOfMillis() - earlier.asOfMillis() >= PATIENCE.toMillis())
        ? null
        : "it lacks records of " + behind.getFirst().name() + " that the mirror has";
  }

  /**
   * Those whose records a later edition should still have, as the authority has not given them up.
   */
  List<UnitInfo> unitsOwed(Roster roster) {
    Entry before = proof().facts().roster();
    if (!roster.hasPrefix(before) || roster.lastForcedEpoch() > roster.epochAt(before.size())) {
      return List.of();
    }
    return roster.units().stream().filter(unit -> !unit.revoked()).toList();
  }

  /** A challenge whose second half is taken from this, to show later that it was made since. */
  Hash marking(Hash challenge) {
    Hash own = Hash.of(proof().toBytes());
    return new Hash(challenge.w0(), challenge.w1(), own.w2(), own.w3());
  }

  /** Records show which is the newer, whatever some hub's clock says. */
  private boolean hasMoreThan(Edition earlier, Roster roster) {
    return roster.hasPrefix(earlier.proof().facts().roster())
        && roster.units().stream().anyMatch(unit -> sizeOf(unit.id()) > earlier.sizeOf(unit.id()));
  }

  /** It spells out only the log of the unit that asked for it. */
  public List<Entry> entriesOf(long unit) {
    return proof().facts().logs().entriesOf(unit);
  }
}
