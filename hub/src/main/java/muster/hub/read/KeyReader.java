package muster.hub.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.api.print.ResultJson;
import muster.api.secret.KeyState;
import muster.api.secret.Keyring;
import muster.api.secret.RecordOpener;
import muster.api.secret.WantedKey;
import muster.client.read.ApiException;
import muster.client.read.ProtectedJson;
import muster.client.read.RecordKeys;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.share.Attached;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Reads records' keys from where the records lie. No index or cache is asked, so none can outlive
 * an order.
 */
public final class KeyReader {
  private final Holdings held;
  private final Erasures orders;
  private final boolean mayLackOrders;

  public static KeyReader ofExport(Holdings held) {
    return new KeyReader(held, false);
  }

  public static KeyReader ofHub(HubView view) {
    return new KeyReader(view.holdings(), view.standing().lost());
  }

  private KeyReader(Holdings held, boolean mayLackOrders) {
    this.held = held;
    this.mayLackOrders = mayLackOrders;
    this.orders = Erasures.onAny(held.rosterBranches());
  }

  /** Whether a hub's raw records may have keys that an order which it has lost erases. */
  public static boolean mayHoldErasedKeys(HubView view) {
    return view.standing().lost()
        && view.holdings().rosterBranches().stream()
            .anyMatch(branch -> !branch.protections().isEmpty());
  }

  /** The refusal of a hub that is lost. */
  public static ApiException givesNoKeys(String remedy) {
    return new ApiException(
        503,
        "This hub has lost data, perhaps an order to erase, so it gives no keys until it has recovered. "
            + remedy);
  }

  boolean givesKeys() {
    return !mayLackOrders;
  }

  /** Refuses all if one record is lacking, or is of a kind that is not allowed. */
  public List<RecordKeys.Said> keysOf(List<RecordId> ids, Predicate<String> allowedKind)
      throws ApiException {
    if (mayLackOrders) {
      throw givesNoKeys("Ask another hub.");
    }
    List<RecordKeys.Said> keys = new ArrayList<>();
    for (RecordId id : ids) {
      FieldRecord record = read(id);
      if (record == null || orders.isWithheld(record)) {
        throw new ApiException(
            503, "Record " + id + " cannot be read here just now. Try again, or ask another hub.");
      }
      if (!allowedKind.test(record.kind())) {
        throw new ApiException(
            403, "Record " + id + " is of a kind that this token does not read.");
      }
      keys.add(RecordKeys.Said.of(id, orders.covers(record) ? record.withRecordKey(null) : record));
    }
    return keys;
  }

  /** As {@code HubClient.recordKeys}. */
  public List<KeyState> recordKeys(List<WantedKey> wanted) throws IOException {
    return RecordKeys.checked(wanted, ids -> keysOf(ids, _ -> true), () -> orders);
  }

  /** For records that the caller may see. Sealed ones need a reader. */
  public RecordOpener opener(@Nullable SigningKey reader) {
    Keyring ring = reader == null ? Keyring.EMPTY : Keyring.of(reader, held.rosterBranches());
    return new RecordOpener(this::recordKeys, _ -> ring);
  }

  /**
   * The first of a branch's records {@code [from, to)} that names a file, as a history lists it.
   */
  public @Nullable JsonNode naming(Hash file, Branch branch, long from, long to) {
    long end = Math.min(to, branch.size());
    for (long position = from; position < end; ) {
      for (FieldRecord record : branch.read(position, end, FieldRecord.MAX_BYTES)) {
        if (record.details().attachments().stream().anyMatch(each -> each.hash().equals(file))) {
          RecordId id = new RecordId(branch.unit(), position, branch.rootAt(position + 1));
          JsonNode json =
              new ResultJson(held.roster(), false)
                  .of(Report.of(id, record, false, Report.Status.COUNTED, false));
          return ((ObjectNode) json).without(List.of("state", "superseded"));
        }
        position++;
      }
    }
    return null;
  }

  /**
   * A carried copy that lists the file, for a hub that lacks the original. It reads whole logs:
   * those of the later holders of the writer's name, and after a forced change its own.
   */
  public Optional<JsonNode> copyNaming(Attached original) {
    Roster roster = held.roster();
    Stream<Long> successors =
        roster.units().stream()
            .map(UnitInfo::id)
            .filter(unit -> roster.predecessors(unit).contains(original.unit()));
    return Stream.concat(
            successors, roster.lastForcedEpoch() > 0 ? Stream.of(original.unit()) : Stream.empty())
        .flatMap(unit -> held.branches(unit).stream())
        .map(branch -> naming(original.file().hash(), branch, 0, branch.size()))
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** The file as that record lists it, or null if it lists no such file. */
  public @Nullable Attached listedBy(RecordId id, Hash file) throws ApiException {
    FieldRecord record = read(id);
    if (record == null) {
      throw new ApiException(
          503, "Record " + id + " cannot be read here. Check the id, or ask elsewhere.");
    }
    return Attached.allOf(id.unit(), id.position(), record).stream()
        .filter(each -> each.file().hash().equals(file))
        .findFirst()
        .orElse(null);
  }

  /** That record as a history lists it, if it is protected and names the file. */
  public @Nullable JsonNode hiding(Hash file, RecordId id) {
    Branch branch = held.branchWith(new Entry(id.unit(), id.position() + 1, id.root()));
    JsonNode record =
        branch == null ? null : naming(file, branch, id.position(), id.position() + 1);
    return record != null && ProtectedJson.isProtected(record) ? record : null;
  }

  private @Nullable FieldRecord read(RecordId id) {
    try {
      return held.branches(id.unit()).stream()
          .filter(branch -> branch.holds(id.position() + 1, id.root()))
          .findFirst()
          .map(branch -> branch.read(id.position(), id.position() + 1, 1).getFirst())
          .orElse(null);
    } catch (DamagedException _) {
      return null;
    }
  }
}
