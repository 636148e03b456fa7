package muster.api.secret;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SealingKey;
import muster.proof.crypto.SigningKey;
import muster.proof.field.ValueFields;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordKey;
import muster.proof.log.RecordProtection;
import muster.proof.merge.Retries;
import muster.proof.roster.RosterChange.ProtectKind;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the records of one append. While it lives it could open what it has sealed, so drop it
 * afterwards. Not thread-safe.
 */
public final class Encrypter {
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final String HMAC = "HmacSHA256";

  private record Agreed(HPKEContextWithEncapsulation context, RecordProtection.Sealing sealing) {
    static Agreed with(SealingKey key) {
      HPKEContextWithEncapsulation context = OpeningKey.sendingTo(key, BodyCipher.info());
      return new Agreed(
          context,
          new RecordProtection.Sealing(key.id(), SealingKey.of(context.getEncapsulation())));
    }
  }

  private final Map<SealingKey, Agreed> agreements = new HashMap<>();
  private final SigningKey writer;
  private @Nullable Mac mac;

  public Encrypter(SigningKey writer) {
    this.writer = writer;
  }

  /** The protected form of a plain record that has no attachments, with its key beside it. */
  public FieldRecord encrypt(FieldRecord record, ProtectKind rule) {
    return encrypt(record, rule, List.of(), List.of(), null);
  }

  /**
   * The same for any plain record.
   *
   * @param stored its attachments' ciphertexts, and then any files that were sent in the clear
   * @param files what those hide
   * @param firstDigest of the record that first had its request id. A retry must state the same,
   *     even if that record is plain or of release 0.4.0
   */
  public FieldRecord encrypt(
      FieldRecord record,
      ProtectKind rule,
      List<Attachment> stored,
      List<HiddenFile> files,
      @Nullable Long firstDigest) {
    Long retryDigest = null;
    if (!record.requestId().isEmpty()) {
      boolean repeatsOther =
          firstDigest != null
              && (firstDigest == Retries.digest(record) || firstDigest == shortDigest(record));
      retryDigest = repeatsOther ? firstDigest : Long.valueOf(keyedDigest(record));
    }
    return lock(record, rule, stored, files, retryDigest);
  }

  /** The sealed form of an erasable record that has its key. Its files stay as they are. */
  public FieldRecord seal(FieldRecord erasable, ProtectKind rule) {
    RecordProtection protection = Objects.requireNonNull(erasable.details().protection());
    return lock(
        opened(erasable),
        rule,
        erasable.details().attachments(),
        plaintextOf(erasable).files(),
        protection.retryDigest());
  }

  private static Plaintext plaintextOf(FieldRecord erasable) {
    RecordProtection protection = Objects.requireNonNull(erasable.details().protection());
    return Plaintext.open(
        BodyCipher.header(erasable.kind(), erasable.key(), erasable.timeMillis()),
        protection.ciphertext().toArray(),
        Bytes.of(erasable.blob()),
        BodyCipher.erasable(Objects.requireNonNull(erasable.recordKey())));
  }

  /** An erasable record that has its key, with its plain value and blob. */
  public static FieldRecord opened(FieldRecord erasable) {
    return withPlaintext(erasable, plaintextOf(erasable));
  }

  static FieldRecord withPlaintext(FieldRecord locked, Plaintext plain) {
    return FieldRecord.of(
        locked.kind(),
        locked.key(),
        locked.op(),
        locked.timeMillis(),
        locked.requestId(),
        locked.listedIds(),
        plain.value().toArray(),
        Objects.requireNonNull(plain.blob()).toArray(),
        locked.details().withProtection(null));
  }

  /** A sealed record that has its key, under an {@link OuterSeal} to that key of its kind. */
  public FieldRecord sealAgain(FieldRecord sealed, SealingKey kindKey) {
    RecordProtection inner = Objects.requireNonNull(sealed.details().protection());
    RecordKey key = RecordKey.random(RANDOM);
    Agreed agreed = agreements.computeIfAbsent(kindKey, Agreed::with);
    Bytes ciphertext =
        new OuterSeal(
                Objects.requireNonNull(inner.sealing()), Objects.requireNonNull(sealed.recordKey()))
            .putOn(
                inner.ciphertext(),
                BodyCipher.header(sealed.kind(), sealed.key(), sealed.timeMillis()),
                BodyCipher.sealed(agreed.context, key));
    var outer = new RecordProtection(key.hash(), agreed.sealing, inner.retryDigest(), ciphertext);
    return sealed
        .withRecordKey(null)
        .with(sealed.details().withProtection(outer))
        .withRecordKey(key);
  }

  /** Whether an encrypted record has a field in the clear that this rule hides. */
  public static boolean showsHiddenField(FieldRecord record, ProtectKind rule) {
    RecordProtection protection = record.details().protection();
    if (protection == null
        || protection.ciphertext().length() == 0
        || record.op().series() == Op.ADD
        || record.valueText().equals("{}")) {
      return false;
    }
    var shown = ValueFields.visible(record.value());
    return !ValueFields.only(shown, rule.clear()).equals(shown);
  }

  /** Takes such fields out of the clear part. It needs no key: the ciphertext has them too. */
  public static FieldRecord hideFields(FieldRecord record, ProtectKind rule) {
    return record.withValue(clearPart(record, rule.clear()));
  }

  private FieldRecord lock(
      FieldRecord record,
      ProtectKind rule,
      List<Attachment> stored,
      List<HiddenFile> files,
      @Nullable Long retryDigest) {
    RecordKey key = RecordKey.random(RANDOM);
    Agreed agreed =
        rule.key() == null ? null : agreements.computeIfAbsent(rule.key(), Agreed::with);
    BodyCipher cipher =
        agreed == null ? BodyCipher.erasable(key) : BodyCipher.sealed(agreed.context, key);
    String kind = record.kind();
    String name = record.key();
    byte[] header = BodyCipher.header(kind, name, record.timeMillis());
    byte[] hidden = cipher.encrypt(BodyCipher.Piece.VALUE, header, Plaintext.encode(record, files));
    var protection =
        new RecordProtection(
            key.hash(), agreed == null ? null : agreed.sealing, retryDigest, Bytes.of(hidden));

    return FieldRecord.of(
            kind,
            name,
            record.op(),
            record.timeMillis(),
            record.requestId(),
            record.listedIds(),
            record.op().series() == Op.ADD ? record.value() : clearPart(record, rule.clear()),
            record.blobLength() == 0
                ? new byte[0]
                : cipher.encrypt(BodyCipher.Piece.BLOB, header, record.blob()),
            record.details().withAttachments(stored).withProtection(protection))
        .withRecordKey(key);
  }

  private static byte[] clearPart(FieldRecord record, List<String> fields) {
    return (fields.isEmpty()
            ? "{}"
            : ValueFields.only(ValueFields.visible(record.value()), fields).toString())
        .getBytes(UTF_8);
  }

  /**
   * Tells one writer's equal secrets from different ones. Whoever has the writer's key can test a
   * guess of the whole secret against it.
   */
  public long tag(Encoder secret) {
    return wholeTag(secret).w0();
  }

  /** The 16 bits of a tag that release 0.4.0 used. */
  public static long shortened(long tag) {
    return tag >>> (Long.SIZE - Short.SIZE);
  }

  private Hash wholeTag(Encoder secret) {
    try {
      if (mac == null) {
        mac = Mac.getInstance(HMAC, "SunJCE");
        mac.init(new SecretKeySpec(writer.seed(), HMAC));
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    return Hash.fromBytes(
        mac.doFinal(Domain.RETRY.begin().raw(secret.toByteArray()).toByteArray()), 0);
  }

  /** The retry digest that a plain record states once it is encrypted. */
  public long keyedDigest(FieldRecord record) {
    return keyedDigest(record, Hash.ZERO);
  }

  /** The one that an earlier writer gave it, by what that one has {@link #handOver handed over}. */
  public long keyedDigest(FieldRecord record, Hash handed) {
    Hash key = xor(retryKey(record.requestId()), handed);
    return Hash.of(Domain.RETRY.begin().hash(key).i64(Retries.digest(record))).w0();
  }

  /**
   * Lets a successor work out the retry digests of one request id, and of no other. It is of no use
   * without the successor's key.
   *
   * @param handed what this writer was given for that id, or zero if it wrote the record
   */
  public Hash handOver(String requestId, Hash handed, Encrypter successor) {
    return xor(xor(retryKey(requestId), handed), successor.retryKey(requestId));
  }

  private Hash retryKey(String requestId) {
    return wholeTag(new Encoder().text(requestId));
  }

  private static Hash xor(Hash a, Hash b) {
    return new Hash(a.w0() ^ b.w0(), a.w1() ^ b.w1(), a.w2() ^ b.w2(), a.w3() ^ b.w3());
  }

  /** The one that release 0.4.0 gave it, which has only 16 bits of the content. */
  public long shortDigest(FieldRecord record) {
    long whole = tag(new Encoder().text(record.requestId()).i64(Retries.digest(record)));
    long bits = shortened(whole);
    return Hash.of(new Encoder().varint(bits).text(record.kind()).text(record.key())).w0();
  }

  /**
   * The key for one of the files of a plain record that has a request id. Each retry gets the same,
   * and so can bring a ciphertext that was lost. Working it out takes the writer's key, the
   * record's content and the hash of the plain file.
   */
  public FileKey fileKey(FieldRecord record, int index) {
    Encoder secret = new Encoder().text(record.requestId()).i64(Retries.digest(record));
    secret.varint(index).hash(record.details().attachments().get(index).hash());
    // Each half is the tag of a longer message than the last.
    return new FileKey(tag(secret.u8(0)), tag(secret.u8(1)));
  }
}
