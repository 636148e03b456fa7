package muster.client.decision;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.client.input.RefusedException;
import muster.proof.check.CheckedProof;
import muster.proof.file.Label;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.roster.HubInfo;
import muster.proof.roster.KindReader;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;

/**
 * What a dispatcher asks to have decided.
 *
 * @param ref the dispatcher's name for the decision, and the key of its record
 * @param reads keys to put on record besides those of the requirements
 * @param override a reason to go ahead in spite of what cannot be known
 * @param despite the requirements and takes that the override waives even if they are false
 * @param oneHub whether a go may rest on the asked hub's word, with no confirmation
 */
public record Terms(
    String ref,
    List<Requirement> requirements,
    List<Item> reads,
    List<Take> takes,
    @Nullable String override,
    List<String> despite,
    boolean oneHub) {

  /** Little enough that a decision which quotes them twice, escaped, still fits a record. */
  static final int MAX_CHARS = 65_536;

  private static final String PENDING =
      "a grant denies records that bear on it. Settle the key with `muster resolve`, or have the"
          + " authority admit them or revoke their unit. If they counted: ";

  /** Reads terms as users write them. Throws {@link IllegalArgumentException} with advice. */
  public static Terms parse(
      String ref,
      List<String> require,
      List<String> read,
      List<String> take,
      @Nullable String override) {
    if (ref.isBlank() || (override != null && override.isBlank())) {
      throw new IllegalArgumentException("The ref and the reason for an override cannot be blank");
    }
    // An override may quote each twice more, as refuted and as waived.
    Stream<String> texts =
        (override == null
                ? Stream.of(require, read, take)
                : Stream.of(require, require, read, take, take))
            .flatMap(List::stream);
    if (Stream.concat(texts, Stream.ofNullable(override)).mapToLong(String::length).sum()
        > MAX_CHARS) {
      throw new IllegalArgumentException(
          "A decision's terms may have at most 65,536 characters in all, or half as many with an override");
    }
    Terms terms = of(Keys.one(Decision.KIND, ref).text(), require, read, take, override, true);
    if (terms.takes.stream().map(Take::item).distinct().count() < take.size()) {
      throw new IllegalArgumentException("A key is taken from twice; give one amount for it");
    }
    return terms;
  }

  /**
   * Without the limits, which earlier decisions need not have kept.
   *
   * @param quoting see {@link Item#parse(String, boolean)}
   */
  static Terms of(
      String ref,
      List<String> require,
      List<String> read,
      List<String> take,
      @Nullable String override,
      boolean quoting) {
    return new Terms(
        ref,
        require.stream().map(text -> Requirement.parse(text, quoting)).toList(),
        read.stream().map(text -> Item.parse(text, quoting)).toList(),
        take.stream().map(text -> Take.parse(text, quoting)).toList(),
        override,
        List.of(),
        false);
  }

  Terms withoutRead(Item item) {
    List<Item> others = reads.stream().filter(read -> !read.equals(item)).toList();
    return new Terms(ref, requirements, others, takes, override, despite, oneHub);
  }

  public Terms withOneHub(boolean wanted) {
    return new Terms(ref, requirements, reads, takes, override, despite, wanted);
  }

  /**
   * Lets the override waive these of its requirements and takes, even if they are known to be
   * false. Throws {@link IllegalArgumentException} with advice.
   */
  public Terms withDespite(List<String> named) {
    if (override == null && !named.isEmpty()) {
      throw new IllegalArgumentException("--despite needs an --override, which gives the reason");
    }
    List<String> waived = named.stream().map(this::termNamed).toList();
    return new Terms(ref, requirements, reads, takes, override, waived, oneHub);
  }

  private String termNamed(String text) {
    if (takes.stream().map(Take::text).anyMatch(text::equals)) {
      return text;
    }
    return requirements.stream()
        .filter(one -> one.isWritten(text))
        .map(Requirement::text)
        .findAny()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "--despite '%s' is not one of this decision's requirements or takes. Write it as they are written"
                    .formatted(text)));
  }

  /**
   * The protection that the decision needs, since a requirement with its verdict gives a hidden
   * field away.
   *
   * @throws RefusedException if none would keep each of its sealed kinds to that kind's readers
   */
  RosterChange.@Nullable ProtectKind protection(
      Roster roster, @Nullable Grounds grounds, Decision made) {
    List<RosterChange.ProtectKind> rules =
        requirements.stream()
            .map(one -> one.protection(roster, grounds, made))
            .filter(Objects::nonNull)
            .toList();
    return rules.isEmpty()
        ? null
        : rules.stream()
            .filter(strictest ->
                rules.stream()
                    .allMatch(other ->
                        other.key() == null
                            || (strictest.key() != null
                                && strictest.readers().stream()
                                    .map(KindReader::key)
                                    .allMatch(other::hasReader))))
            .findFirst()
            .orElseThrow(() ->
                new RefusedException(
                    "These requirements are on kinds that are sealed to different readers, so no reader may see the whole decision.",
                    "Nothing was decided. Make a decision for each kind."));
  }

  /** The keys that can block a go. */
  List<Item> judged() {
    return Stream.concat(
            requirements.stream().map(Requirement::item), takes.stream().map(Take::item))
        .distinct()
        .toList();
  }

  /** The keys whose age can block a go. */
  List<Item> dated() {
    return requirements.stream()
        .filter(Requirement::limitsAge)
        .map(Requirement::item)
        .distinct()
        .toList();
  }

  List<Item> items() {
    return Stream.concat(judged().stream(), reads.stream()).distinct().toList();
  }

  /**
   * The decision that follows from these terms and these grounds, and from nothing else, so that an
   * auditor arrives at the same one.
   *
   * @param advice what the hub, or the failure to reach it, says of a read that is incomplete or
   *     unconfirmed
   */
  Decision decide(
      @Nullable Grounds grounds,
      Occasion occasion,
      String advice,
      Decision.@Nullable Unheard unheard) {
    CheckedProof proof = grounds == null ? null : grounds.verdict();
    boolean complete = proof != null && proof.label() == Label.COMPLETE;
    List<Decision.Unmet> unmet = new ArrayList<>();
    note(unmet, Decision.COMPLETE_READ, complete ? null : advice);
    unmet.addAll(
        unmetIn(grounds, new Occasion(occasion.version(), latestKnownTime(occasion, grounds))));
    if (unmet.isEmpty() && proof != null && needsConfirmation(proof, occasion)) {
      note(unmet, Decision.A_CONFIRMATION, proof.lacksConfirmation() ? advice : null);
    }
    String refusal = override == null ? Decision.NO_GO : Decision.OVERRIDE;
    Decision made =
        new Decision(
            unmet.isEmpty() ? Decision.GO : refusal,
            ref,
            proof == null ? Decision.UNREAD : proof.label().text(),
            proof == null ? null : proof.hub().name(),
            proof == null ? List.of() : proof.confirmedBy().stream().map(HubInfo::name).toList(),
            oneHub,
            proof == null ? null : proof.stateRoot().hex(),
            proof != null && complete ? proof.ageMillis() : null,
            grounds == null ? null : grounds.completeAsOf(),
            requirements.stream().map(Requirement::text).toList(),
            reads.stream().map(Item::text).toList(),
            takes.stream().map(Take::text).toList(),
            unmet,
            unmet.isEmpty() ? null : override,
            List.of(),
            List.of(),
            unheard);
    return grounds == null || made.override() == null || occasion.isBeforeSixthVersion()
        ? made
        : made.refutedBy(refuter(grounds, occasion).in(grounds), despite);
  }

  /** The requirements and takes that these answers do not meet, whatever their proof. */
  List<Decision.Unmet> unmetIn(@Nullable Grounds grounds, Occasion now) {
    List<Decision.Unmet> unmet = new ArrayList<>();
    if (requirements.isEmpty() && takes.isEmpty() && !now.isFirstVersion()) {
      note(unmet, Decision.A_REQUIREMENT, "none was given, so nothing was checked");
    }
    for (Requirement one : requirements) {
      note(
          unmet,
          one.text(),
          objection(
              one.item(),
              one.limitsAge(),
              grounds,
              now,
              answer -> one.objection(answer, now, Objects.requireNonNull(grounds).opened())));
    }
    for (Take one : takes) {
      note(unmet, one.text(), objection(one.item(), false, grounds, now, one::objection));
    }
    return unmet;
  }

  /** Terms for each requirement and each take, or just these if there is none. */
  List<Terms> eachAlone() {
    Stream<Terms> required = requirements.stream().map(one -> only(List.of(one), List.of()));
    Stream<Terms> taken = takes.stream().map(one -> only(List.of(), List.of(one)));
    return judged().isEmpty() ? List.of(this) : Stream.concat(required, taken).toList();
  }

  /** Only the requirements and takes on that key. */
  Terms on(Item item) {
    return new Terms(
        ref,
        requirements.stream().filter(one -> one.item().equals(item)).toList(),
        List.of(),
        takes.stream().filter(one -> one.item().equals(item)).toList(),
        override,
        List.of(),
        oneHub);
  }

  /** With nothing else to read, and nothing waived by name. */
  Terms only(List<Requirement> required, List<Take> taken) {
    return new Terms(ref, required, List.of(), taken, override, List.of(), oneHub);
  }

  Refuter refuter(@Nullable Grounds grounds, Occasion occasion) {
    return new Refuter(this, new Occasion(occasion.version(), latestKnownTime(occasion, grounds)));
  }

  /** A stored decision from below level 0.4 needed none, since hubs of 0.3 gave none. */
  private boolean needsConfirmation(CheckedProof proof, Occasion occasion) {
    return !oneHub && !occasion.isBeforeFourthVersion() && proof.roster().allows(ReleaseLevel.V0_4);
  }

  private static void note(List<Decision.Unmet> unmet, String what, @Nullable String why) {
    if (why != null) {
      unmet.add(new Decision.Unmet(what, why));
    }
  }

  /** No slow clock, the dispatcher's or a hub's, may make an old report look young. */
  static long latestKnownTime(Occasion occasion, @Nullable Grounds grounds) {
    Long asOfMillis = grounds == null ? null : grounds.verdict().currency().asOfMillis();
    if (grounds == null || asOfMillis == null) {
      return occasion.timeMillis();
    }
    return Math.max(
        occasion.timeMillis(),
        occasion.isBeforeThirdVersion() ? asOfMillis : grounds.verdict().currency().latestMillis());
  }

  private @Nullable String objection(
      Item item,
      boolean dated,
      @Nullable Grounds grounds,
      Occasion occasion,
      Function<Answer, @Nullable String> test) {
    if (grounds == null) {
      return "it could not be read";
    }
    String why = objectionIn(grounds, item, dated, occasion, test);
    if (why != null || occasion.isBeforeFifthVersion() || !grounds.hasPending(item)) {
      return why;
    }
    String otherwise = objectionIn(grounds.withPending(), item, dated, occasion, test);
    return otherwise == null ? null : PENDING + otherwise;
  }

  private @Nullable String objectionIn(
      Grounds grounds,
      Item item,
      boolean dated,
      Occasion occasion,
      Function<Answer, @Nullable String> test) {
    String doubt =
        occasion.isFirstVersion() ? null : grounds.doubt(item, occasion, override == null);
    if (doubt != null) {
      return doubt;
    }
    if (occasion.isBeforeThirdVersion()) {
      return test.apply(grounds.values(item));
    }
    return test.apply(
        dated ? grounds.datedValues(item, occasion) : grounds.standingValues(item, occasion));
  }
}
