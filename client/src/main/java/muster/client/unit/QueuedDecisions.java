package muster.client.unit;

import java.util.List;
import java.util.ServiceLoader;
import java.util.function.IntFunction;
import muster.api.secret.Encrypter;
import muster.client.input.RefusedException;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.merge.NewestReport;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ProtectKind;

/**
 * A decision gives away the kinds that it judges, and only the module {@code depot} can read which
 * those are. A program that lacks it holds a queued decision back while any kind is protected.
 */
public final class QueuedDecisions {
  /** The service that {@code depot} provides. It is asked only of what may lack a rule. */
  public interface Rules {
    /** The rules of the kinds that the decision would give away. */
    List<ProtectKind> lackedBy(FieldRecord decision, SigningKey writer, Roster roster);

    /** The decision, encrypted by those rules. */
    FieldRecord protect(FieldRecord decision, SigningKey writer, Roster roster, Encrypter with);

    /**
     * The decision and the parts of its proof, signed again with masks for the ids of its unit's
     * queued records. It is empty if there is nothing to mask.
     *
     * @param following gives so many of the records that follow the decision in its log
     */
    default List<FieldRecord> maskIds(
        FieldRecord decision,
        IntFunction<List<FieldRecord>> following,
        SigningKey signer,
        Roster roster,
        Encrypter with) {
      return List.of();
    }
  }

  private static final class Provided {
    static final Rules RULES =
        ServiceLoader.load(Rules.class, Rules.class.getClassLoader())
            .findFirst()
            .orElseGet(Missing::new);
  }

  private static final class Missing implements Rules {
    @Override
    public List<ProtectKind> lackedBy(FieldRecord decision, SigningKey writer, Roster roster) {
      return List.copyOf(roster.protections());
    }

    @Override
    public FieldRecord protect(
        FieldRecord decision, SigningKey writer, Roster roster, Encrypter with) {
      throw new RefusedException(
          "It is a decision, which needs `muster flush` or the library muster:depot.",
          "Nothing has left the unit.");
    }
  }

  private QueuedDecisions() {}

  static List<ProtectKind> rulesLackedBy(FieldRecord record, SigningKey writer, Roster roster) {
    return mayLackRules(record, roster)
        ? Provided.RULES.lackedBy(record, writer, roster)
        : List.of();
  }

  static FieldRecord protect(FieldRecord record, SigningKey writer, Roster roster, Encrypter with) {
    return mayLackRules(record, roster)
        ? Provided.RULES.protect(record, writer, roster, with)
        : record;
  }

  static List<FieldRecord> maskIds(
      FieldRecord record,
      IntFunction<List<FieldRecord>> following,
      SigningKey signer,
      Roster roster,
      Encrypter with) {
    return mayLackRules(record, roster)
        ? Provided.RULES.maskIds(record, following, signer, roster, with)
        : List.of();
  }

  private static boolean mayLackRules(FieldRecord record, Roster roster) {
    return record.kind().equals(NewestReport.DECISION_KIND)
        && record.blobLength() > 0
        && record.details().attachments().isEmpty()
        && !roster.protections().isEmpty()
        && (!record.isProtected() || record.recordKey() != null);
  }
}
