package muster.proof.crypto;

import muster.proof.codec.Encoder;

/** The tag and format version that start a signed or hashed message. */
public enum Domain {
  HEAD("head"),
  INVENTORY("inventory"),
  RECEIPT("receipt"),
  LOSS("loss"),
  ATTESTATION("attestation"),
  STATE("state"),
  STANDING("standing"),
  MANIFEST("manifest"),
  NONCE("nonce"),
  DECISION("decision"),
  STRIPE("stripe"),
  CODING("coding"),
  SHARE("share"),
  HAND_OVER("hand-over"),
  GREETING("greeting"),
  TOKEN("token"),
  POUCH("pouch"),
  POUCH_MIRROR("pouch-mirror"),
  POUCH_FILE("pouch-file"),
  RETRY("retry"),
  ERASED_KEY("erased-key"),
  ERASURE("erasure"),
  CONFIRMATION("confirmation"),
  CLAIM("claim"),
  DEVICE("device"),
  ENVELOPE("envelope"),
  SHORT("short"),
  ROTATION("rotation"),
  SHORT_2("short-2");

  private static final int VERSION = 1;
  private static final int USUAL_BYTES = 128;

  @SuppressWarnings("ImmutableEnumChecker") // Never changed or handed out.
  private final byte[] prefix;

  Domain(String name) {
    this.prefix = new Encoder().text("muster/" + name).u8(VERSION).toByteArray();
  }

  /** Starts a message that will be hashed. */
  public Encoder begin() {
    return new Encoder(USUAL_BYTES).raw(prefix);
  }

  /** Starts a message that will be signed, and so names its cluster. */
  public Encoder begin(Hash cluster) {
    return begin().hash(cluster);
  }
}
