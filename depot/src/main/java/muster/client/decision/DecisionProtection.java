package muster.client.decision;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.secret.Encrypter;
import muster.api.secret.KeptOpener;
import muster.client.unit.QueuedDecisions;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ProtectKind;
import org.jspecify.annotations.Nullable;

/** Protects a decision as the kinds that it judges are, when it is made and while it is queued. */
public final class DecisionProtection implements QueuedDecisions.Rules {
  /**
   * A clear field of a sealed decision, which its writer may be unable to open. It has each kind
   * that the decision could give away, and the id of the key that the seal has allowed for.
   */
  private static final String SEALED_FOR = "sealed_for";

  /** Encrypts a new decision by the strictest rule of the kinds that it judges. */
  static FieldRecord encrypt(
      FieldRecord plain,
      ProtectKind rule,
      Roster roster,
      @Nullable Grounds grounds,
      Encrypter with) {
    FieldRecord locked = with.encrypt(plain, forDecisions(rule));
    return rule.key() == null
        ? locked
        : noted(locked, kindsToWatch(plain, roster, grounds), roster);
  }

  /** It gets a seal for each kind that lacks one, so that only a reader of them all can open it. */
  @Override
  public FieldRecord protect(FieldRecord record, SigningKey writer, Roster roster, Encrypter with) {
    FieldRecord ready = record;
    for (ProtectKind rule : lackedBy(record, writer, roster)) {
      if (!ready.isProtected()) {
        ready = encrypt(ready, rule, roster, groundsOf(ready, roster), with);
      } else if (rule.key() != null && isSealed(ready)) {
        List<String> kinds = hasNote(ready) ? List.of() : kindsOfUnnoted(ready, writer, roster);
        ready = noted(with.sealAgain(ready, rule.key()), kinds, roster);
      } else if (rule.key() != null) {
        FieldRecord plain = Encrypter.opened(ready);
        ready =
            noted(
                with.seal(ready, forDecisions(rule)),
                kindsToWatch(plain, roster, groundsOf(plain, roster)),
                roster);
      }
    }
    return ready;
  }

  /** One that is sealed stays as it is, since its writer may be unable to open it. */
  @Override
  public List<FieldRecord> maskIds(
      FieldRecord decision,
      IntFunction<List<FieldRecord>> following,
      SigningKey signer,
      Roster roster,
      Encrypter with) {
    if (isSealed(decision)) {
      return List.of();
    }
    try {
      FieldRecord plain = decision.isProtected() ? Encrypter.opened(decision) : decision;
      List<FieldRecord> masked = DecisionRecord.withIdsMasked(plain, following, signer, roster);
      if (decision.isProtected() && !masked.isEmpty()) {
        var rule = ProtectKind.erasable(Decision.KIND, Decision.CLEAR_FIELDS);
        masked.set(0, with.encrypt(masked.getFirst(), rule));
      }
      return masked;
    } catch (MalformedException _) {
      // Any app can write a record of this kind.
      return List.of();
    }
  }

  private static ProtectKind forDecisions(ProtectKind rule) {
    return new ProtectKind(
        Decision.KIND, Decision.CLEAR_FIELDS, rule.key(), rule.readers(), List.of());
  }

  @Override
  public List<ProtectKind> lackedBy(FieldRecord record, SigningKey writer, Roster roster) {
    if (isSealed(record) && !hasNote(record)) {
      return kindsOfUnnoted(record, writer, roster).stream()
          .flatMap(kind -> Stream.ofNullable(roster.protection(kind)))
          .filter(rule -> rule.key() != null && opensToOthersThan(rule, record, roster))
          .distinct()
          .toList();
    }
    if (isSealed(record)) {
      return ApiJson.valueOf(record.valueText()).path(SEALED_FOR).properties().stream()
          .flatMap(noted ->
              Stream.ofNullable(roster.protection(noted.getKey()))
                  .filter(rule ->
                      rule.key() != null && !keyIdOf(rule).equals(noted.getValue().asText())))
          .distinct()
          .toList();
    }
    return rulesLackedByUnsealed(record, roster);
  }

  private static List<ProtectKind> rulesLackedByUnsealed(FieldRecord record, Roster roster) {
    try {
      return rulesOf(record.isProtected() ? Encrypter.opened(record) : record, roster)
          .filter(rule -> !record.isProtected() || rule.key() != null)
          .toList();
    } catch (MalformedException _) {
      // Any app can write a record of this kind.
      return List.of();
    }
  }

  private static boolean hasNote(FieldRecord sealed) {
    return ApiJson.valueOf(sealed.valueText()).has(SEALED_FOR);
  }

  /**
   * The kinds to watch for a decision that 0.4.0 sealed. If its writer cannot open it, they are
   * those that it could have judged, since each reader of its key could once read them too, or
   * since they were still plain.
   */
  private static List<String> kindsOfUnnoted(FieldRecord sealed, SigningKey writer, Roster roster) {
    ProtectKind own = changesFromKeyOf(sealed, roster).findFirst().orElse(null);
    if (own == null || own.kind().equals(Decision.KIND)) {
      return List.of();
    }
    FieldRecord plain = new KeptOpener(writer, roster).open(sealed);
    if (plain != null) {
      return kindsToWatch(plain, roster, groundsOf(plain, roster));
    }
    Set<String> sealedBefore =
        roster.protectionChanges().stream()
            .takeWhile(change -> !change.equals(own))
            .filter(change -> change.key() != null)
            .map(ProtectKind::kind)
            .collect(Collectors.toSet());
    return roster.protectionChanges().stream()
        .filter(change ->
            change.key() != null
                && (!sealedBefore.contains(change.kind())
                    || change.readers().containsAll(own.readers())))
        .map(ProtectKind::kind)
        .distinct()
        .toList();
  }

  /** Each key of a kind opens those before it. */
  private static boolean opensToOthersThan(ProtectKind rule, FieldRecord sealed, Roster roster) {
    return changesFromKeyOf(sealed, roster)
        .anyMatch(change -> !rule.readers().containsAll(change.readers()));
  }

  /** The change that brought the key of a sealed record, and the later ones of the same kind. */
  private static Stream<ProtectKind> changesFromKeyOf(FieldRecord sealed, Roster roster) {
    long keyId =
        Objects.requireNonNull(Objects.requireNonNull(sealed.details().protection()).sealing())
            .keyId();
    List<ProtectKind> changes =
        roster.protectionChanges().stream()
            .dropWhile(change -> change.key() == null || change.key().id() != keyId)
            .toList();
    return changes.stream().filter(change -> change.kind().equals(changes.getFirst().kind()));
  }

  /** Its proof may also hold queued reports of the dispatcher's own. */
  private static Stream<ProtectKind> rulesOf(FieldRecord plain, Roster roster) {
    Decision made = Decision.parse(plain.value());
    List<Requirement> required = requirementsOf(made);
    if (made == null || required.stream().allMatch(one -> roster.protection(kindOf(one)) == null)) {
      return Stream.empty();
    }
    Grounds grounds = groundsOf(plain, roster);
    LaterRecords own = grounds == null ? LaterRecords.NONE : grounds.later();
    return Stream.concat(
            required.stream()
                .flatMap(one -> Stream.ofNullable(one.protection(roster, grounds, made))),
            own.records().stream()
                .flatMap(one -> Stream.ofNullable(roster.protectionLackedBy(one.record()))))
        .distinct();
  }

  /** Those of which it asks what is hidden, and those that may yet be protected. */
  private static List<String> kindsToWatch(
      FieldRecord plain, Roster roster, @Nullable Grounds grounds) {
    Decision made = Decision.parse(plain.value());
    if (made == null) {
      return List.of();
    }
    return requirementsOf(made).stream()
        .filter(one ->
            roster.protection(kindOf(one)) == null
                ? one.wouldGiveAway(ProtectKind.erasable(kindOf(one), List.of()), grounds, made)
                    || (grounds != null && grounds.later().reportsOn(one.item().keys()))
                : one.protection(roster, grounds, made) != null)
        .map(DecisionProtection::kindOf)
        .toList();
  }

  /** Notes the present key of these kinds, and of those that it has noted already. */
  private static FieldRecord noted(FieldRecord sealed, List<String> kinds, Roster roster) {
    ObjectNode clear = (ObjectNode) ApiJson.valueOf(sealed.valueText());
    ObjectNode keyIds = clear.withObjectProperty(SEALED_FOR);
    Stream.concat(keyIds.properties().stream().map(Map.Entry::getKey), kinds.stream())
        .toList()
        .forEach(kind -> keyIds.put(kind, keyIdOf(roster.protection(kind))));
    return sealed.withValue(clear.toString().getBytes(UTF_8));
  }

  private static String keyIdOf(@Nullable ProtectKind rule) {
    return rule == null || rule.key() == null ? "" : HexFormat.of().toHexDigits(rule.key().id());
  }

  private static boolean isSealed(FieldRecord record) {
    var protection = record.details().protection();
    return protection != null && protection.sealing() != null;
  }

  private static String kindOf(Requirement requirement) {
    return requirement.item().keys().kind();
  }

  private static List<Requirement> requirementsOf(@Nullable Decision decision) {
    try {
      return decision == null
          ? List.of()
          : decision.require().stream().map(Requirement::parse).toList();
    } catch (IllegalArgumentException _) {
      return List.of();
    }
  }

  /** With none, each field that is not clear counts as hidden. */
  private static @Nullable Grounds groundsOf(FieldRecord plain, Roster roster) {
    try {
      return DecisionRecord.groundsIn(plain, new ProofParts(List.of()), 0, roster);
    } catch (MalformedException _) {
      return null;
    }
  }
}
