package muster.client.decision;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.secret.LockedRecord;
import muster.api.secret.Opening;
import muster.api.secret.Plaintext;
import muster.api.secret.RecordOpener;
import muster.client.unit.QueuedDecisions;
import muster.proof.check.CheckedProof;
import muster.proof.check.Checker;
import muster.proof.check.ShortVerdict;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.file.ProofFile;
import muster.proof.file.ProvedAnswers;
import muster.proof.file.ShortProof;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Candidate;
import muster.proof.merge.Content;
import muster.proof.merge.Report;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * A decision as a {@code log} record. The value is the {@link Decision}; the blob is a version, the
 * dispatcher's signature and the proof file. The signature repeats what the log's head already
 * signs, so that an auditor needs neither that log nor the word of the hub that served the record.
 */
public final class DecisionRecord {
  /** What the key and the fixed fields of a record and its blob can take. */
  private static final int OVERHEAD_BYTES = 2_048;

  static final int ROOM_BYTES = FieldRecord.MAX_BYTES - OVERHEAD_BYTES;

  /**
   * A decision that holds.
   *
   * @param signer the unit whose log has it or, if it was carried there, a revoked one
   */
  public record Checked(Ruling ruling, UnitInfo signer, Terms terms) {
    public OverriddenTerms overridden() {
      return new OverriddenTerms(terms, ruling);
    }
  }

  private DecisionRecord() {}

  /** The decision's record, and then its {@link ProofParts} if the proof does not fit in it. */
  public static List<FieldRecord> of(Ruling ruling, Roster roster, SigningKey key)
      throws IOException {
    Decision decision = ruling.decision();
    byte[] value = ApiJson.MAPPER.writeValueAsBytes(decision);
    if (value.length > ROOM_BYTES / 2) {
      // The words come from a hub, which must not be able to keep an override off the record.
      value = ApiJson.MAPPER.writeValueAsBytes(decision.withoutWords());
    }
    Occasion occasion = new Occasion(Occasion.versionAt(roster), ruling.timeMillis());
    byte[] file = ruling.grounds() == null ? new byte[0] : encoded(ruling.grounds());
    FieldRecord head =
        record(decision.ref(), requestId(decision), occasion.timeMillis(), value, new byte[0]);
    // Encryption repeats the clear fields of the value, and may come after it is queued.
    boolean inParts = file.length > 0 && 2L * value.length + file.length > ROOM_BYTES;
    return signed(head, occasion, file, inParts, roster, key);
  }

  private static List<FieldRecord> signed(
      FieldRecord head,
      Occasion occasion,
      byte[] file,
      boolean inParts,
      Roster roster,
      SigningKey key) {
    List<FieldRecord> records = new ArrayList<>();
    Encoder blob = new Encoder().u8(occasion.version());
    key.sign(message(roster.cluster(), occasion, head.value(), file)).write(blob);
    if (inParts) {
      records.addAll(ProofParts.split(file, head.key(), occasion.timeMillis()));
      blob.varint(records.size()).hash(Hash.of(file));
    } else {
      blob.varint(0).raw(file);
    }
    records.addFirst(withBody(head, head.value(), blob.toByteArray()));
    return records;
  }

  /** In the same version, unlike {@link FieldRecord#withBlob}. */
  private static FieldRecord withBody(FieldRecord old, byte[] value, byte[] blob) {
    return FieldRecord.of(
        old.kind(),
        old.key(),
        old.op(),
        old.timeMillis(),
        old.requestId(),
        old.listedIds(),
        value,
        blob,
        old.version() == 1 ? null : old.details());
  }

  /**
   * See {@link QueuedDecisions.Rules#maskIds}. Releases up to 0.5.0 wrote the true ids of the
   * {@link LaterRecords}. A mask is as long as an id, so the parts keep their number.
   *
   * @throws MalformedException if it is no decision
   */
  static List<FieldRecord> withIdsMasked(
      FieldRecord plain, IntFunction<List<FieldRecord>> following, SigningKey key, Roster roster) {
    Decoder in = new Decoder(plain.blob());
    Occasion occasion = new Occasion(in.u8(), plain.timeMillis());
    if (occasion.isBeforeFourthVersion()) {
      return List.of();
    }
    Signature signature = Signature.read(in);
    int partCount = in.count(ProofParts.MAX_PARTS);
    List<FieldRecord> parts = partCount == 0 ? List.of() : following.apply(partCount);
    Encoder joined = new Encoder().raw(partCount == 0 ? in.raw(in.remaining()) : new byte[0]);
    parts.forEach(part -> joined.raw(part.blob()));
    byte[] file = joined.toByteArray();
    if (!key.verifyingKey()
        .verifies(message(roster.cluster(), occasion, plain.value(), file), signature)) {
      return List.of();
    }
    Decoder grounds = new Decoder(file);
    var _ = answersIn(grounds, occasion);
    Encoder out = new Encoder().raw(Arrays.copyOf(file, file.length - grounds.remaining()));
    LaterRecords.read(grounds).write(out);
    byte[] masked = out.raw(grounds.raw(grounds.remaining())).toByteArray();
    if (Arrays.equals(masked, file)) {
      return List.of();
    }
    List<FieldRecord> records = signed(plain, occasion, masked, partCount > 0, roster, key);
    for (int part = 0; part < partCount; part++) {
      FieldRecord made = records.get(part + 1);
      records.set(part + 1, withBody(parts.get(part), made.value(), made.blob()));
    }
    return records;
  }

  private static ProvedAnswers answersIn(Decoder in, Occasion occasion) {
    return occasion.isBeforeSixthVersion() ? ProofFile.read(in) : ProvedAnswers.read(in);
  }

  private static byte[] encoded(Grounds grounds) {
    Encoder out = new Encoder();
    grounds.file().write(out);
    grounds.later().write(out);
    grounds.opened().write(out);
    return out.toByteArray();
  }

  /** A unit refuses another record under a used id, so no ref takes stock twice. */
  private static String requestId(Decision decision) {
    return decision.tookStock() ? Take.idOf(decision.ref()) : "";
  }

  static FieldRecord record(
      String ref, String requestId, long timeMillis, byte[] value, byte[] blob) {
    return FieldRecord.of(
        Decision.KIND, ref, Op.LOG, timeMillis, requestId, List.of(), value, blob);
  }

  /**
   * Checks the signature and the proof, and decides again.
   *
   * @param record read with its blob
   * @param rosters the branches that the auditor knows. The first has the dispatcher on it.
   * @throws MalformedException saying what does not hold
   */
  public static Checked check(
      Report record, ProofParts parts, List<Roster> rosters, Checker checker, RecordOpener opener)
      throws ProofParts.MissingPartException {
    try {
      return check(record, contentOf(record, opener), parts, rosters, checker, opener);
    } catch (IOException | UncheckedIOException | OpenedReports.OutOfReach e) {
      throw new ProofParts.MissingPartException(String.valueOf(e.getMessage()));
    }
  }

  private static Checked check(
      Report record,
      Content content,
      ProofParts parts,
      List<Roster> rosters,
      Checker checker,
      RecordOpener opener)
      throws ProofParts.MissingPartException {
    MalformedException.require(
        content.blobLength() > 0, "it has no proof, so `muster decide` did not make it");
    Bytes blob = content.blob();
    if (blob == null) {
      throw new ProofParts.MissingPartException(
          "its proof is not in this file; fetch it with `query --kind decision -o`, or blobs=true");
    }
    Decoder in = new Decoder(blob.toArray());
    Occasion occasion = new Occasion(in.u8(), record.timeMillis());
    MalformedException.require(
        occasion.version() >= 1 && occasion.version() <= Occasion.LATEST_VERSION,
        "it has the unknown version " + occasion.version());
    Signature signature = Signature.read(in);
    long unit = record.id().unit();
    byte[] file = fileIn(in, occasion, parts, unit);
    in.end();
    Roster roster = rosters.getFirst();
    byte[] value = content.value().toArray();
    byte[] message = message(roster.cluster(), occasion, value, file);
    UnitInfo signer =
        Stream.concat(
                Stream.ofNullable(roster.unit(unit)),
                roster.units().stream().filter(UnitInfo::revoked))
            .filter(one -> one.key().verifies(message, signature))
            .findFirst()
            .orElseThrow(() -> new MalformedException("the dispatcher did not sign it"));
    Decision recorded = Decision.parse(value);
    if (recorded == null) {
      throw new MalformedException("its value is not a decision");
    }
    Terms terms = termsOf(recorded, occasion);
    Ruling again = decideAgain(terms, occasion, file, rosters, checker, opener);
    Decision.Unmet byHubsWord = recorded.unmetByHubsWord();
    Decision expected =
        byHubsWord != null && again.decision().meetsItsTerms()
            ? again.decision().lacking(byHubsWord, recorded.override())
            : again.decision();
    // The dispatcher may have known of more reports than its proof has. They only stand in its way.
    expected = expected.refutedBy(recorded.refuted(), recorded.despite());
    if (occasion.isBeforeSixthVersion() && recorded.completeAsOf() == null) {
      expected = expected.withoutCompleteAsOf();
    }
    MalformedException.require(
        record.series().key().equals(recorded.ref())
            && expected.withoutWords().equals(recorded.withoutWords()),
        "it does not follow from its own proof");
    return new Checked(again.with(recorded), signer, terms);
  }

  private static Content contentOf(Report record, RecordOpener opener) throws IOException {
    LockedRecord locked =
        LockedRecord.of(
            record.series(), new Candidate(record.id(), record.timeMillis(), record.content()));
    return locked == null
        ? record.content()
        : switch (opener.open(List.of(locked)).getFirst()) {
          case Plaintext plain -> plain.inPlaceOf(record.content());
          case Opening.Unopened cause -> throw new IOException(cause.why());
        };
  }

  private static Terms termsOf(Decision recorded, Occasion occasion) {
    try {
      Terms terms =
          Terms.of(
                  recorded.ref(),
                  recorded.require(),
                  recorded.read(),
                  recorded.take(),
                  recorded.override(),
                  !occasion.isBeforeThirdVersion())
              .withOneHub(recorded.oneHub());
      return recorded.override() == null ? terms : terms.withDespite(recorded.despite());
    } catch (IllegalArgumentException e) {
      throw new MalformedException("its terms do not parse: " + e.getMessage());
    }
  }

  private static Ruling decideAgain(
      Terms terms,
      Occasion occasion,
      byte[] bytes,
      List<Roster> rosters,
      Checker checker,
      RecordOpener opener)
      throws ProofParts.MissingPartException {
    if (bytes.length == 0) {
      return Ruling.unread(terms, occasion, "");
    }
    Grounds grounds = groundsIn(bytes, occasion, rosters, checker, opener);
    // A full proof brings its own roster, which a thief with an old key could have made up.
    if (grounds == null || !fits(grounds.verdict().roster(), rosters)) {
      throw new ProofParts.MissingPartException(
          "its proof names records of the roster that this file lacks");
    }
    MalformedException.require(
        grounds.later().follow(terms.judged(), new Grounds(grounds.file(), grounds.verdict())),
        "it counts records that its proof cannot place");
    return Ruling.of(terms, occasion, grounds, "", null);
  }

  private static boolean fits(Roster its, List<Roster> known) {
    return its.hasPrefix(known.getFirst().entry())
        || known.stream().anyMatch(branch -> branch.hasPrefix(its.entry()));
  }

  /** Those of a plain decision, or null if it read nothing, lacks a part, or has another roster. */
  static @Nullable Grounds groundsIn(
      FieldRecord decision, ProofParts parts, long unit, Roster roster) {
    Decoder in = new Decoder(decision.blob());
    Occasion occasion = new Occasion(in.u8(), decision.timeMillis());
    var _ = Signature.read(in);
    try {
      byte[] file = fileIn(in, occasion, parts, unit);
      return file.length == 0
          ? null
          : groundsIn(
              file, occasion, List.of(roster), new Checker(roster.cluster()), RecordOpener.NONE);
    } catch (ProofParts.MissingPartException _) {
      return null;
    }
  }

  private static byte[] fileIn(Decoder in, Occasion occasion, ProofParts parts, long unit)
      throws ProofParts.MissingPartException {
    int partCount = occasion.isFirstVersion() ? 0 : in.count(ProofParts.MAX_PARTS);
    return partCount == 0 ? in.raw(in.remaining()) : parts.join(unit, Hash.read(in), partCount);
  }

  /** Null if they have a short proof, and none of these branches has its roster. */
  private static @Nullable Grounds groundsIn(
      byte[] bytes, Occasion occasion, List<Roster> rosters, Checker checker, RecordOpener opener) {
    Decoder in = new Decoder(bytes);
    ProvedAnswers file = answersIn(in, occasion);
    LaterRecords later =
        occasion.isBeforeFourthVersion() ? LaterRecords.NONE : LaterRecords.read(in);
    OpenedReports opened = OpenedReports.read(in, opener);
    in.end();
    CheckedProof verdict;
    try {
      verdict =
          switch (file) {
            case ProofFile full -> checker.check(full).orThrow();
            case ShortProof proof -> {
              MalformedException.require(proof.frontier() != null, "it could not be audited");
              yield ShortVerdict.under(rosters, proof, null);
            }
          };
    } catch (MalformedException e) {
      throw new MalformedException("its proof is not valid: " + e.getMessage());
    }
    return verdict == null ? null : new Grounds(file, verdict).with(later).opening(opened);
  }

  /** The version is signed, so that no hub can have a decision judged by earlier rules. */
  private static byte[] message(Hash cluster, Occasion occasion, byte[] value, byte[] file) {
    Encoder out =
        Domain.DECISION
            .begin(cluster)
            .i64(occasion.timeMillis())
            .hash(Hash.of(value))
            .hash(Hash.of(file));
    return (occasion.isFirstVersion() ? out : out.u8(occasion.version())).toByteArray();
  }
}
